# F530: status says that two dead machines hold no copies, while a shard waits for them

State: fixed

**Found by** an independent tester (a model), on the operator's tools, with the script `F530-status-says-dead-holders-have-no-copies.py`.

**How it showed.** Two of six machines had been down for over 60 s. Status gave them 0 copies, and listed healthy nodes as down or behind in their place. An operator might have wiped the disks that the shards needed.

**Cause.** Their copies were by then wanted elsewhere, and status showed only where copies are wanted or current. A log with no leader cannot carry the move out.

**Fix.** For a log with no leader, status also lists its dead holders as wanted, and a problem says to keep their disks (`name_the_missed`, in `node/src/read/status.rs`). Placement is unchanged.

**Test.** `status_names_the_dead_nodes_that_a_log_without_a_leader_needs`, in `simulation/moves.rs`, fails without the fix. The script passes.

**Cost.** Such a log shows as `1 of 5`. The replacements are still listed as behind.
