# N65: a truck that gets its plan while its tracker is off raises no `exit`

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** It was last heard in its yard 200 s before the plan was saved, and next outside the fence. Nothing was raised.

**Cause.** Only one last fix was kept or looked up, and it takes two to be in a zone.

**Fix.** Three are kept: the last two, and one 10 s before. They are shown to each new plan. Trucks with secure zones are looked up for an hour, where others are given up after 30 slices.

**Test.** `a_truck_that_gets_its_plan_while_it_sleeps_may_not_leave`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** Two more fixes in a dark truck's row.

**Left.** A truck that was neither guarded nor heard in the hour before its plan has no known place, as the manual's limits say. Sixteen are looked up in a slice.
`open_N65_a_truck_that_has_slept_for_over_an_hour_before_its_plan_may_not_leave` shows it. No fix has been tried: `scan` and `verify` keep only an hour of fixes, and would have to find the same last one as a cluster.
