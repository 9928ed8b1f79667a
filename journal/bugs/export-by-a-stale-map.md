# An export by a stale shard map breaks off at a lost file

State: fixed

**Found by** reading, and shown in the simulation.

**How it showed.** A node had not heard of a split, and a file of the new shard was lost. A vehicle's export began with 200 and was then cut, where other nodes refused it and named the file.

**Cause.** The check for losses went by the node's own map. Only the stream asked for a fresh one.

**Fix.** If any log has lost a file in the window, the check makes the map fresh first (`node/src/read/export.rs`). A node that cannot get it in 10 s refuses with a retryable error.

We first did that for every export. But the answer's head then waited for a leader, and an export no longer outlasted a long failover.

**Tests.** `a_stale_node_refuses_the_exports_that_need_a_lost_file_of_a_new_shard` fails without the fix. `a_stale_nodes_exports_are_whole` passes with and without it, across merges and splits:
no export was ever short. Every shard, even one that has merged away, logs a version before any of its ranges move.

**Cost.** While a file is lost, a vehicle's export takes one more round trip.
