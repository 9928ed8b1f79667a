# F16: a convoy that inherits a resolved alert's ID reaches nobody

State: fixed

**Found by** an independent tester (a model), on what a customer expects: the script `customer/convoy-under-old-id.py`.

**How it showed.** A resolved convoy parked beside five trucks and merged with them, and its own trucks left. The five then drove
off under its ID, listed as Resolved, and no webhook was told.

**Cause.** In a merge the larger part keeps the ID, and the alarm went with the ID. Nothing looked at who had joined.

**Fix.** An alert remembers its members as it was raised. At each change of a convoy, `alarm::is_taken_over` raises it anew if
most of the present members are new, or `group_size` of them, which would be a convoy by themselves. The first rule alone would
miss five trucks that follow a resolved convoy of six. Webhooks use the same function. It holds from cluster version 2 on, so the
upgrade reopens no alert of the past.

**Test.** `dispatch/src/board/tests/mod.rs`: `a_resolved_convoy_is_new_again_once_others_have_taken_it_over`.

**Cost.** A convoy whose members keep changing is New again for every `group_size` newcomers, and so is one that absorbs another
convoy. Groups that stand, and crowds, were left out, which is [F142](F142-takeover-while-not-a-convoy.md).
