# N447: a restore that takes a longer retention lists the expired objects as lost

State: fixed, as [going back](../going-back.md) tells. What follows is from before that.

**Found by** an independent tester (a model). It came with the fix of [N370](N370-restore-forgets-a-longer-retention.md).

**How it showed.** The original expired some objects after a backup, and then got `retain forever`. The restore listed them as lost, and refused exports for good.

**Cause.** A restore let go of such objects only by counting time towards its period. The longer period never reached them.

It is the same if the operator orders the longer period on the restore itself. Nothing is deleted: the objects had expired.

**The failed attempt** ([patch](../experiments/N447-expire-under-the-backups-period.patch)). A restore noted its backup's period before it took a longer one. If the original had deleted what was that old,
the control log moved the start of the retained fixes or alerts past it. That passed its test and the first script. A second tester then showed two ways in which it deleted history that had to be kept:

- With event partitions, the restore dropped three minutes of alerts that the original had kept.
- The original had deleted a busy shard's objects under a period that was shortened by mistake. A restore some hours later took that for the backup's period, and deleted a quiet shard's fixes too.

A false report is the lesser harm, so the fix was undone.

**Left to try.** Have each log strike off only its own objects that are gone, without moving the start of what all logs retain.

**Expected failure.** `open_n447_*` in `simulation/compaction/restored.rs`.
