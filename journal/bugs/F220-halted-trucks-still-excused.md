# F220: hijacked trucks excuse each other once the first is moved, or has stood for an hour

State: partly fixed

**Found by** an independent tester (a model), who tried to break the fix of [F140](F140-hijacked-a-minute-apart.md): the script `hijacked-trucks-still-excused.py`. 0.4.0 misses as many.

**How it showed.** Four trucks stand together 7 km off all known roads. If they come 5 minutes apart and each is then moved 150 m, two raise nothing. If they come 40 minutes apart, the fourth raises nothing.

**Cause.** A halt is learned as a stop when it ends. Any move of 100 m ends it, and so does an hour of standing.

**Fix** of the first case (`routes/src/look/mod.rs`), from cluster version 2. Away from its company's roads, a vehicle that moves again keeps its trail, and the halt is learned with the rest of the trip.

**Test.** `a_halted_truck_that_is_moved_a_little_excuses_nobody` in `routes/tests/routes/crowds.rs`.

**Cost.** We reran the manual's generated trucks, its buses and its shuttles. One row moved: on Andorra's roads 0.06% are flagged where 0.05% were, and precision fell from 98.0 to 97.6%.

**What remains.** The hour, and a tracker that is switched off: both end the trip, which is what lets a new customer's yard become usual. No fix was tried. The expected failure is `a_truck_that_has_stood_for_over_an_hour_excuses_nobody`.
A halt on the company's own road still ends with the first move, and a trip from an unfamiliar origin is still learned in pieces.
