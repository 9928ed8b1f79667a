# F251: with a lost file, a dead holder can never be removed

State: open

**Found by** an independent tester (a model), on the core. 0.4.0 has it too.

**How it shows.** A file is listed as `LOST`, and later one holder of its shard dies for good. A spare becomes a current voter, but "still copying history" stays, and `admin remove` gets 409.
So the cluster is not whole, and refuses backups, until retention reaches the file. Ingest goes on. An empty node at the dead one's address mends it at once, and `drain` does not.

**Cause.** A circle. The new copy calls a file lost only if every holder says that it has none (`node/src/history/upkeep.rs`), and the dead one is still a holder. It stops being one only when the new copy misses nothing
(`node/src/cluster/steward.rs`). That the dead node had itself reported the loss counts for nothing.

**Fix.** None has been tried, for lack of time. The other holders could vouch for a loss that they had confirmed with all holders earlier.

**Expected failure.** `tests/known-bugs/restore/F251-lost-file-blocks-a-removal.py`.
