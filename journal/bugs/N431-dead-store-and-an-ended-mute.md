# N431: with a dead store, the end of a mute stopped a webhook

State: fixed

**Found by** an independent tester (a model). 0.6.0 has it too.

**How it showed.** A convoy began under a mute, and outlasted `history_local`. The store answered 503, and the mute ended. The endpoint got nothing more until the store was back, not even an SOS.

**Cause.** A held start is read from the feed when it is released. Only one that had expired or was lost was made anew from the group as it is now. A gathering's message read its old groups in the same way.

**Fix** (`dispatch/src/webhooks/runner.rs`). Both reads go the way of [N430](N430-dead-store-and-a-new-watch.md), and the message is then made as if its slice had expired.

**Test.** `tests/known-bugs/cluster/fixed/N431-dead-store-and-an-ended-mute.py`, which was seen to fail.

**Cost.** Such a start names the members of the moment. By reading, an endpoint still waits for the store if the group is released in the slice in which it ends: nothing else knows its members, and to go on would lose the alert.
