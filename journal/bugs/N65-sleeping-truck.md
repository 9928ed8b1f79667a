# N65: a truck that gets its plan while its tracker is off raises no `exit`

State: fixed; see [sleepers](../sleepers.md). The rest describes release 0.6.1.

**Found by** an independent tester (a model).

**How it showed.** It was last heard in its yard 200 s before the plan was saved, and next outside the fence. Nothing was raised.

**Cause.** Only one last fix was kept or looked up, and it takes two to be in a zone.

**Fix.** Three are kept: the last two, and one 10 s before. They are shown to each new plan. Trucks with secure zones are looked up for an hour, where others are given up after 30 slices.

**Test.** `a_truck_that_gets_its_plan_while_it_sleeps_may_not_leave`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** Two more fixes in a dark truck's row.

**Longer sleeps.** A truck that had not been heard in the hour before its plan had no known place. Its past is now read backwards, an hour in each slice, for up to four days. That finds only its secure zone, and raises no `dark`.
`scan` and `verify` keep each vehicle's last two minutes for as long, so they find the same. `a_truck_that_has_slept_for_hours_*` was the expected failure.

**Its cost and limit.** One more read, of 64 vehicle-hours, in each slice while any is sought. A night takes two minutes for each 64 trucks, and one that leaves before it is found raises nothing.
A read that takes over 5 s ends all searches, so that a dead store holds alerts only once. `verify --triage` may then differ.

**Expected failure.** `open_n65_*`, in `triage/tests/guard`: after a sleep of 12 hours, a truck that leaves 5 s after its plan raises nothing, and one that leaves after 300 s raises `exit`.

**Left to try.** The search could go on after the truck wakes. That was not built, since it takes two further changes. The row must store which plans held at the waking, or a later plan would raise a false `exit`.
And `scan` and `verify` forget a rest once its vehicle is heard again, so they would differ from a cluster.
