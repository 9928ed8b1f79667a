# F508: on a slow disk, a file of history gets another file's bytes

State: fixed

**Found by** an independent tester (a model), on the core, with the script `F508-history-file-gets-anothers-bytes.py`.

**How it showed.** One node took 1.5 s to rename or create a file. There, a checked name held another file's bytes, while status showed three whole copies. The other two were good.

**Cause.** The leader gives up on its call to a slow holder. That frees the holder's lock while its work on the disk goes on. The next call makes a draft of the same name, and the old work renames that.

**Fix.** Work that makes or renames a draft takes a turn, which the work holds and not its caller (`in_turn`, in `node/src/history/folder.rs`). That covers links, copies and merges.

**Test.** `work_that_outlasts_its_caller_does_not_name_the_next_callers_draft`, in the same file, fails if the work does not keep its turn. The script passes.

**Cost.** A log's merge and its copying wait for each other's renames.
