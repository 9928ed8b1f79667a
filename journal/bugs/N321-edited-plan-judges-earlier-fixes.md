# N321: a plan that is read, edited and saved judges the last 55 s anew

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A plan was saved with the `from` that `GET` gave. A real `entry` from before the edit was lost, and a rerouted truck raised `corridor`. Release 0.6.0 does the same.

**Cause.** The fix of N63 ended the old plan at the new one's `from`, so nothing was left of it.

**Fix.** The old plan always ends at the save. The new one stores that instant, and holds for no earlier fix (`dispatch/src/rules/replaced_plans.rs`).

**Test.** `an_edit_that_keeps_the_start_does_not_hold_for_the_fixes_from_before_it`, in that file.

**Cost.** A plan's record gains a field. A replacement cannot be backdated.
