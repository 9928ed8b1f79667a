# F16: a convoy under an old ID reaches no webhook

State: fixed

**Found by** an independent tester (a model), on a customer's stories, with the script `customer/convoy-under-old-id.py`.

**How it showed.** Five other trucks took over the ID of a convoy that had been dealt with, and no message named them. This is the webhooks' half of the bug.

**Cause.** An endpoint remembered only that it had been told of the ID.

**Fix.** It also keeps the members that it was told of, and applies the board's rule to each change, from cluster version 2. For an alert that it holds, was not told of, or was told of by 0.4.0, it goes by the raising in triage's assessment. That path missed a takeover whose assessment came late, which is [F170](F170-takeover-assessed-late.md).

**Test.** `a_convoy_that_others_take_over_one_by_one_is_sent_again`, in `dispatch/src/webhooks/policy_tests.rs`.

**Cost.** The members' IDs in the record of each told convoy. A receiver gets a further `group.changed`.
