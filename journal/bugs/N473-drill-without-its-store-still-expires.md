# N473: a drill without its store deletes by the backup's period if only shards have objects

State: fixed, as [going back](../going-back.md) tells. What follows is from before that.

**Found by** an independent tester (a model), in the fix of [N370](N370-restore-forgets-a-longer-retention.md).

**How it showed.** Fixes were kept for 1 h and alerts for 10 min, with `history_local` of 20 min. After a backup came `retain forever`.
A restore on a new machine got `trust-clock`, and only then its store. It took the longer period, but none of 2,322 fixes was left. The backup was unharmed.

**Cause.** The drill asked only the control log whether the backup refers to a store. That log has no objects if alerts expire before they would be uploaded.

**Fix.** It asks every log on the coordinator's node (`may_lack_a_period` in `node/src/history/periods.rs`).

**Test.** `nothing_expires_in_a_drill_without_its_store_…` in `simulation/compaction/restored.rs`, seen to fail.

**Cost.** Such a drill keeps its history until it gets the store.

**What is left**, by reading. In a cluster with more nodes than copies, the coordinator may hold no log that has objects. Time then counts as before.
To close that, the control log would have to record that its cluster has used a store.

A tester has since shown what is left on six nodes: `tests/known-bugs/open/N473-*.py`.
