# N148: handing over to a plan of another name leaves a gap

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** A day plan was saved and the night plan then deleted, both with the same secure zone. A truck that had left 25 s before raised no `exit`. Release 0.6.0 has this too.

**Cause.** A deletion holds from the next close, and so for fixes from up to 55 s before it, while the new plan holds from its own start.

**Fix.** A plan that has just begun for the same vehicles keeps the deleted one as if it had replaced it ([N63](N63-plan-saved-again.md)).

**Test.** `handing_over_to_a_plan_of_another_name_changes_no_alert`, in `dispatch/src/rules/replaced_plans.rs`. It was seen to fail with no heir.

**Cost.** A deletion asks for the published slice, and may write one more record.

**Left.** The gap remains if the old plan is deleted before the new one is saved, or if one plan takes over from more than four. `open_N148_a_plan_that_is_deleted_first_holds_for_the_fixes_from_before` shows the first.
