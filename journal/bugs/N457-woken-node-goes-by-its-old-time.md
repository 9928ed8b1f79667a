# N457: a node whose machine has slept goes by its old time for a moment

State: fixed for a suspended machine: see [readers and tokens](../readers-and-tokens.md). Open for a VM whose pause none of its clocks shows.

**Found by** an independent tester (a model), with [N456](N456-woken-node-refuses-good-fixes.md).

**How it showed.** After a sleep of 27 s, a fix without a time that the node read on waking was saved with a time 27 s in the past.
The node also took an issued token for at least 1.6 s, though that had been revoked 25 s earlier. A stopped process does neither.

**Cause.** The coordinator's word for the time, and the lease on the copy of the tokens (`api/src/access/issued.rs`), go by the monotonic clock, which stands during a sleep.

**What is left.** Such a VM goes by its old time and tokens until its next heartbeat is answered. It cannot tell the first request after the pause from any other, so every request would have to ask another node. These ways were weighed, and none was built or measured.

| option | against it |
|---|---|
| Read the tokens' head record for each request, as for an unknown token | Each busy node keeps one read barrier going at the coordinator, all the time. That grows with the cluster, and the coordinator publishes the alerts. |
| Read a peer's clock for each request, as the refusal of a fix that is ahead does | It scales, and is the one to try. It adds a round trip to every request with an issued token or a row without a time, and a silent peer must not delay those. |
| Go by the times in the senders' rows | A tracker with a wrong clock would then make a node doubt its tokens. |

**Test.** `open_n457_*` in `node/tests/simulation/ahead.rs` shows the old time. The lease on the tokens goes by the same clocks.
