# N1023: an upgrade in an outage would have restarted all groups

State: prevented. Found by reading, while the rule for cuts was changed. It was never seen.

**Cause.** A slice is published a second or so before its outcome is in the shards' logs. After a stop in between, the new build runs it again. Without the old rule it would start the pieces that had been held back.
The events would then differ from the published ones, which restarts every group under a new ID.

**Fix.** For such a slice of cluster version 5, the coordinator reads the published events. The reducers hold back each set that those leave out, and it starts one slice later.

**Tests.** `a_set_that_an_earlier_release_held_back_*` in `detect/tests/reducers.rs`, and `a_cut_of_cluster_version_5_*` in `detect/src/shard/snapshot.rs`.
By hand, three nodes of `dd199e02` were killed as a slice came out, while they held back 12 pieces. On the new build both open groups kept their IDs, the 12 started in the next slice, and `verify` passed. The log does not say whether that slice was run again.
