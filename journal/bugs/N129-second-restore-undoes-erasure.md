# N129: an erasure between two restores is undone by the second

State: fixed

**Found by** an independent tester (a model), with the script `second-restore-undoes-erasure-after-split.py`.

**How it showed.** Shards split between two backups. The first was restored, and 8 vehicles were erased. Restoring the second brought 4 back. 2 of 2 runs.

**Cause.** Journals are filed by shard, and the first restore did not have the newer shards. On a quiet cluster, [N38](N38-erased-vehicles-backlog-is-kept.md) added to that.

**Fix.** Every timeline logs an erasure in the vehicle's first shard. So if ranges have ever moved, each shard repeats other owners' erasures from all the first shards' journals.

**Test.** `an_owners_erasure_binds_a_restore_that_has_other_shards`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** In that case every shard reads its whole history once.
