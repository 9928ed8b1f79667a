# N464: a tracker's delay hides or invents a plan's own alarm when the plan changes

State: fixed by [one past for all rules](../one-past-for-all-rules.md). What follows is from before.

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it shows.** Doors opened 13 s before plans with `door` were replaced, deleted or first saved, and the rows came 30 s late. Only the truck with the new plan was raised. An SOS needs no plan's `alarms`.

**Cause.** `replaced_plans.rs::rest` and `tenures.rs::part_of` strip a former plan's `alarms`, and `alarms.rs::planned_after` looks only at a plan's end.

**Left to try.** Judge these alarms by their own time, as for a plan that ends by `until`. An alarm's time may be wrong or missing, so that rule must not hide one from a wrong clock.

**Expected failure.** `tests/known-bugs/cluster/fixed/N464-*.py`.
