# N457: a node whose machine has slept goes by its old time for a moment

State: fixed, as far as the input allows: see [readers and tokens](../readers-and-tokens.md). What follows is from before that.

**Found by** an independent tester (a model), with [N456](N456-woken-node-refuses-good-fixes.md).

**How it showed.** After a sleep of 27 s, a fix without a time that the node read on waking was saved with a time 27 s in the past.
The node also took an issued token for at least 1.6 s, though that had been revoked 25 s earlier. A stopped process does neither.

**Cause.** The coordinator's word for the time, and the lease on the copy of the tokens (`api/src/access/issued.rs`), go by the monotonic clock, which stands during a sleep.

**Fix.** None has been tried. The boot clock would show a suspend. No clock shows the pause of a VM, so that would take a call to other nodes for each such request.

**Test.** `open_n457_*` in `node/tests/simulation/ahead.rs` shows the old time. No test shows the token.
