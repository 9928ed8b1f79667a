# F300: an erasure on a restored cluster leaves the fixes in inherited objects

State: fixed

**Found by** a review of the manual (by a model), as a lead, and shown by a developer (a model) on real nodes with a stand-in store.

**How it showed.** The erasure ended, and nothing served the vehicle's fixes. But an object under the original's ID still held them, and the manual's table of what remains did not list it. The manual called those objects
"yours to delete". Deleting that shard's folder lost other vehicles' history, since the cluster still read the objects that had nothing to erase, and nothing said which those were.

**Cause.** A restored cluster deletes no object of its original, which may be running (F3). It cannot tell a drill from a recovery, so that rule stays.

**First fix.** An erasure rewrites every object that its shard has inherited (`node/src/history/compaction.rs`). The original's folder for that shard is then unused as a whole, including what the original uploaded after the backup.
`admin erase` names the folder, and the table lists it.

Naming single objects lost, since the restored cluster does not know those that came after the backup.

That left the bytes until the operator deleted the folder, and an erasure that was ordered through HTTP named none.

**Fix.** The operator now says which it is. After `admin take-over`, the cluster sweeps the original's folders as its own ([the design](../erasure-outlasts-a-restore.md)). An erasure on a drill still copies
every inherited object, and status warns until the takeover. The same journal mends N4, in which a restore brought erased fixes back with no word.

**Tests.** `a_takeover_deletes_erased_fixes_from_the_originals_objects` and `an_erasure_that_has_been_answered_outlasts_a_restore_on_the_same_machines`, in `simulation/compaction/restored.rs`.

**Cost.** On a drill, a shard's first erasure copies all its inherited objects, where it copied those that held the vehicle. With `--history-local forever` they stay on the disks.

## A second restore of the same backup lost other vehicles' history

**Found by** a tester (a model) on real nodes with a stand-in store, which compared the export with a model after each step of a story.

**How it showed.** Restore a backup, take over, erase a vehicle, and restore the same backup again. The files that the erasure had rewritten were listed as lost.
A second takeover then deleted the rewritten objects, which were the last copy.

**Cause.** A restore believed a statement about a rewritten object only from an ancestor. The first restore is the second's sibling.

**Fix.** Believing every owner would be wrong: one that came from an older backup never had the later files, and its silence about them would read as "nothing was left".
So a lineage records how far each ancestor's history had come in its backup, and its statement counts up to there.

**Tests.** `a_backup_can_be_restored_again_after_its_first_restore_has_taken_over_and_erased`, and `another_restore_explains_only_what_its_own_backup_had`.
