# F524: trucks that are taken 450 m out of a known yard are never raised

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F524-short-way-from-a-known-yard.py`. 0.4.0 has it too.

**How it showed.** The story of [F446](F446-short-way-from-the-yard-is-a-depot.md), with yards that convoy had learned. Of 20 groups that stood alone for 12 minutes, 9 were never raised. It took no fault.

**Cause.** A group that splits off is born on its way, inside the yard's usual squares. Its halt was under 300 m from there, so it never moved, and its birthplace excused it for good.

**Fix.** A group that has split off or moved may only have passed its place. If that place is usual, and it stands alone with no member in a usual one, it has moved there (`Standing::is_outside` in `dispatch/src/triage/standing.rs`).
It still waits for `duration_ms`, so that no more lights are raised ([F199](F199-light-after-a-depot.md)).

**Test.** `trucks_that_stand_just_outside_a_known_depot_are_raised_there`, in `dispatch/src/triage/tests.rs`.

**Cost.** On three nodes with three failovers, 25 minutes of `sim --vehicles 20000 --jam 1000 --hot-spot 1000 --light-share 0.3 --seed 3` gave 44 gatherings for 43, among 390 standing groups. That is one run of each, and includes the fix of [F481](F481-halt-is-over-before-the-successor.md).

**Limit.** The wait of one minute needs 300 m from where a group split off, which can be 550 m from its yard. Nearer than that, a halt of under `duration_ms` is not raised, nor one that is somewhat longer ([F583](F583-four-minutes-outside-a-known-yard.md)).
