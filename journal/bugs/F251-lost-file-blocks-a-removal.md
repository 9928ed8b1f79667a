# F251: with a lost file, a dead holder can never be removed

State: fixed

**Found by** an independent tester (a model), on the core. 0.4.0 has it too.

**How it shows.** A file is listed as `LOST`, and later one holder of its shard dies for good. A spare becomes a current voter, but "still copying history" stays, and `admin remove` gets 409.
So the cluster is not whole, and refuses backups, until retention reaches the file. Ingest goes on. An empty node at the dead one's address mends it at once, and `drain` does not.

**Cause.** A circle. The new copy calls a file lost only if every holder says that it has none (`node/src/history/upkeep.rs`), and the dead one is still a holder. It stops being one only when the new copy misses nothing
(`node/src/cluster/steward.rs`). That the dead node had itself reported the loss counts for nothing.

**Fix.** A node makes its mark `lost-NAME` only once every holder has said that it has no good copy, and removes it when the file is found. So a mark on any holder now speaks for those that are down
(`node/src/history/loss.rs`). It is read like any file of history, which needs no new call, and it outlasts restarts. A holder that answers with an error or is only slow still leaves the loss open.

A file that was never listed as lost still keeps its dead holder, which may have the last copy. An empty node at that address ends the wait, and the runbook says so.

**Test.** `a_lost_file_does_not_keep_a_dead_holder_in_the_cluster`, in `simulation/compaction/lost.rs`, fails without the fix. `a_file_that_a_dead_holder_may_have_is_not_lost` guards the other side. The tester's script passes.

**Cost.** A file that is put back on one node, which dies before the others have fetched it, must be put back again.
