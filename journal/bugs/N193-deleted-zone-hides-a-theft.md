# N193: deleting a zone hides a theft

State: fixed

**Found by** an independent tester (a model), on the real program.

**How it showed.** A plan was saved without one of its stop zones, and that zone deleted. A truck that had left its secure zone 30 s before never raised `exit`.

**Cause.** Deleting a zone dropped each replaced plan that named it, so the last minute's fixes had no plan.

**Fix.** Replaced plans stay whole, and the zone's last outline is kept for them among the former outlines. Only striking the zone from them would raise a `stop` for a truck that stands in it.

**Test.** `a_replaced_plan_keeps_a_zone_that_is_deleted`, in `dispatch/src/rules/replaced_plans.rs`. It was seen to fail.

**Cost.** Those outlines count towards the 200,000 positions of all former ones.
