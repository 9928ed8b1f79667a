# N1120: a rolling restart makes `export --late` give positions twice

State: fixed. Found by an independent tester (a model).

**How it showed.** A slow export ran through a node without a copy of the shard. The shard merged its files, and its holders were restarted in turn.
The export ended with exit 0 and had 100 late repeats beside their first copies. A plain export broke off with "no copy has the file".

**Causes.** There were two.

1. A restarted holder had forgotten which files were retired, and deleted them as strays, though the export still held them.
2. A reader called any file lost that no holder had. Eight callers go on without a lost file, among them the late export, the sifter, the reader of alarms and the check of an erased vehicle's repeats.

**Fix.** A holder keeps every file that an export holds, and deletes no stray for 30 s after its start, as it already did with objects. An erasure ends only once the leader has no such file.
A file is called lost only if the log's leader still lists it. Otherwise the read fails as `unavailable`, and the caller lists again. That one change mends all eight callers.

Writing the retired segments into the checkpoint was weighed. They depend on each copy's clock, and a backup would carry them into its restore.

**Cost.** A restarted node frees the room of merged files 30 s later, unless its disk is nearly full. A reader without a copy of the log makes one more call before it reports a loss.

**Tests.** `a_slow_export_outlasts_a_rolling_restart_…` and `a_merged_file_that_is_gone_is_not_called_lost`, in `simulation/compaction/under_way.rs`.
