# N3: two lost disks end the cluster

State: fixed, unless the control log has no copy left

**Found by** an independent tester (a model). The third copy was whole, but no order let it go on. The export hung, and a backup was refused without naming a shard.

**Cause.** Nothing could change a log's voters without their majority.

**Fix.** [`trust-disk` drops the voters whose disks are replaced](../one-history.md#a-lost-majority), and `start-empty` begins a log that has no copy. Exports and backups first
look for each log's leader, and name those that have none.

**Test.** `replica/tests/cluster/survivors.rs`, `simulation/lost_logs.rs`, and `tests/known-bugs/cluster/fixed/N3-lost-disks.py`.

**What is left.** A shard that has missed slices forgets its groups, so those may start again or never end.
