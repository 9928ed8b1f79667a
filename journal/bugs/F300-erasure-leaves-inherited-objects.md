# F300: an erasure on a restored cluster leaves the fixes in inherited objects

State: partly fixed

**Found by** a review of the manual (by a model), as a lead, and shown by a developer (a model) on real nodes with a stand-in store.

**How it showed.** The erasure ended, and nothing served the vehicle's fixes. But an object under the original's ID still held them, and the manual's table of what remains did not list it. The manual called those objects
"yours to delete". Deleting that shard's folder lost other vehicles' history, since the cluster still read the objects that had nothing to erase, and nothing said which those were.

**Cause.** A restored cluster deletes no object of its original, which may be running (F3). It cannot tell a drill from a recovery, so that rule stays.

**Fix.** An erasure rewrites every object that its shard has inherited (`node/src/history/compaction.rs`). The original's folder for that shard is then unused as a whole, including what the original uploaded after the backup.
`admin erase` names the folder, and the table lists it.

Naming single objects lost, since the restored cluster does not know those that came after the backup.

**What is left.** The bytes stay until the operator deletes the folder, like those of a backup. An erasure that is ordered through HTTP names no folder.

**Test.** `after_an_erasure_the_originals_folder_of_that_shard_can_be_deleted`, in `simulation/compaction/restored.rs`, fails without the fix. It also asserts what is left.

**Cost.** A shard's first erasure after a restore copies all its inherited objects, where it copied those that held the vehicle. With `--history-local forever` they stay on the disks.
