# N323: after a plan is saved again, an alert's page says that its corridor has changed

State: fixed

**Found by** an independent tester (a model).

**How it showed.** The same `PUT` was repeated without `from`, while a `corridor` alert was open.

**Cause.** `from` became the present, and the page draws only corridors that began before the alert.

**Fix.** A plan without `from` keeps that of the one in force, if its vehicles and its corridor are the same. Since N321, that changes no alert.

**Test.** `only_a_corridor_that_is_saved_unchanged_keeps_its_start` in `dispatch/src/rules/replaced_plans.rs`.

**Cost.** None.
