# N148: handing over to a plan of another name leaves a gap

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A day plan was saved and the night plan then deleted, both with the same secure zone. A truck that had left 25 s before raised no `exit`. Release 0.6.0 has this too.

**Cause.** A deletion holds from the next close, and so for fixes from up to 55 s before it, while the new plan holds from its own start.

**Fix.** A deleted plan's record stays, unseen, and holds for the fixes from before the deletion, as a replaced plan does ([N63](N63-plan-saved-again.md)). A later save or deletion removes it once those have been judged.
The first fix handed the plan to another that had just begun. That failed if the old one was deleted first, and is gone.

**Test.** `handing_over_to_a_plan_of_another_name_changes_no_alert` and `a_plan_that_is_deleted_first_holds_for_the_fixes_from_before`, in `dispatch/src/rules/replaced_plans.rs`. The second grew from an expected failure.

**Cost.** A deleted plan's alerts end up to 55 s later. If over 10,000 plans or 500,000 positions are deleted within three minutes, the rest end at once.
