# F34: a PATCH with `url` and `after` sends the replay to the old URL

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/replay-goes-to-old-url.py`.

**How it showed.** In 8 of 12 moves the new receiver got nothing.

**Cause.** The old task's save failed, so it loaded the new cursor, and went on with its old URL until the next poll.

**Fix.** That of [F22](F22-rename-drops-alerts.md): the task checks its endpoint's version after it has read the cursor, and before it sends.

**Test.** `a_change_holds_from_the_next_slice_however_soon_that_comes`, in `api/tests/http/catching_up.rs`.

**Cost.** As for F22.
