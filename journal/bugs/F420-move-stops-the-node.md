# F420: a node exits when a copy moves off it while its history is being written

State: fixed

**Found by** an independent tester (a model), who was checking a record of requests under random faults, with the script `record/F420-move-stops-the-node.py`.

**How it showed.** During a drain, a healthy node stopped with `cannot use the data folder: Directory not empty`. Its other copies went down with it.

**Cause.** The copy's folder was deleted while files were still being put in it. A leader's call to store a file did not end with the copy, and work on the disk outlasts even a task that is cancelled.
By reading, a log's own folder has the same race, with a checkpoint or a repair.

**Fix.** Removing a folder begins again if a file has been added meanwhile (`replica/src/disk.rs`), which covers both. The leader's call also ends with the copy (`node/src/history/upkeep.rs`),
so that it cannot share a draft with the next copy of that log.

**Test.** `a_folder_is_removed_although_files_are_being_put_in_it`, in `replica/src/disk.rs`, fails without the first part. `a_call_to_store_a_file_ends_with_the_copy`, in `node/tests/simulation/compaction/moved.rs`, fails without the second. The script passes.

**Cost.** None.
