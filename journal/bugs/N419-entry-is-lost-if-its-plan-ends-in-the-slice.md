# N419: an `entry` is lost if its plan ends in the same slice

State: fixed

**Found by** a developer (a model), while fixing N414. It was shown in a test of triage, not on a cluster.

**How it showed.** A truck with a fix each second entered a forbidden zone 5 s before its plan ended. Nothing was raised.

**Cause.** The slice's next fix after the plan's end lifted the visit, before the slice's end had raised it.

**Fix.** A visit is lifted only in a later slice than its own, as it is left.

**Test.** `an_entry_is_raised_though_its_plan_ends_in_the_same_slice`, which failed before.

**Cost.** None.
