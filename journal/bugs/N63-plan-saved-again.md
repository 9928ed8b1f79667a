# N63: saving a plan again switches it off for 45 s

State: fixed

**Found by** an independent tester (a model).

**How it showed.** After a `PUT` that changed only the note, a stolen truck's `exit` ended for good, another never came, and a `corridor` came again under a new ID.

**Cause.** A plan holds from now, and triage judges the fixes of 45 s ago. The replacement took away the plan that those had.

**Fix.** The stored plan keeps those that it has replaced, each cut off where the next begins (`dispatch/src/rules/replaced_plans.rs`). Each fix is judged by the plans of its own time. This also covers a client that sends `from` with the present time.

**Test.** `saving_a_plan_again_or_renaming_its_zone_changes_no_alert`, in that file, was seen to fail with no plan kept. `a_new_route_does_not_hold_for_the_fixes_from_before_it` holds the other side.

**Cost.** A plan's record holds the earlier ones (see N415), usually one, which the limits on plans do not count. Deleting a zone drops the earlier plans that name it.

**Not built.** Keeping the stored `from`. The new route would then hold for the last 45 s, so a truck that is rerouted from where it is would raise `corridor` for where it was.
