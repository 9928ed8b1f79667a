# F220: hijacked trucks excuse each other once the first is moved, or has stood for an hour

State: fixed

**Found by** an independent tester (a model), who tried to break the fix of [F140](F140-hijacked-a-minute-apart.md): the script `hijacked-trucks-still-excused.py`. 0.4.0 misses as many.

**How it showed.** Four trucks stand together 7 km off all known roads. If they come 5 minutes apart and each is then moved 150 m, two raise nothing. If they come 40 minutes apart, the fourth raises nothing.

**Cause.** A halt is learned as a stop when it ends. Any move of 100 m ends it, and so does an hour of standing.

**Fix** of the first case (`routes/src/look/mod.rs`), from cluster version 2. Away from its company's roads, a vehicle that moves again keeps its trail, and the halt is learned with the rest of the trip.

**Test.** `a_halted_truck_that_is_moved_a_little_excuses_nobody` in `routes/tests/routes/crowds.rs`.

**Cost.** We reran the manual's generated trucks, its buses and its shuttles. One row moved: on Andorra's roads 0.06% are flagged where 0.05% were, and precision fell from 98.0 to 97.6%.

## The hour, and a tracker that is switched off

Both end the trip, and the stop is learned, which is what lets a new customer's yard become usual.

**Fix** (`routes/src/look/stranded.rs`), from cluster version 2. It is still learned, but the vehicle is also counted as stranded there, in the table of jams and closures, which has a bound. While one to three are, and
they are all the precedent but for one trip, a stop there is judged as if nobody had made it. Trips that set out from the place count as precedent, so real customers become usual as soon as before.

**Not taken.** Holding the trail back until the vehicle leaves. Every truck that came to a new yard for the night would be reported, and so would all trucks for hours where none is seen to leave.

**Tests.** Three in `routes/tests/routes/crowds.rs`, from `a_truck_that_has_stood_for_over_an_hour_excuses_nobody` on, fail without it. On three nodes with four kills, four trucks that were switched off in one field were each reported, and `verify` passed.

**Cost.** A new place that no vehicle has been seen to leave raises four halts where it raised two. No row of the manual's accuracy tables moved.

**What remains.** The fifth truck is excused, as in a queue, and so is one that comes over 12 hours after the last, or [beside a place where others stop](F357-seventh-truck-is-a-halt.md). A halt on the company's own road still ends with the first move, and a trip from an unfamiliar origin is still learned in pieces.
