# F203: a node that returns on an old disk calls healthy files lost

State: fixed

**Found by** an independent tester (a model), on the core: in 3 of 9 random runs with drains and old disks, and then with the script `record2/old-disk-calls-files-lost.py`. 0.4.0 has it too.

**How it showed.** For 30 s, status listed files as `LOST` and every node refused exports with 409, which tells a client to skip those fixes. Two other nodes had them all the while.

**Cause.** The node's copy of the shard caught up before it learnt the new topology. It asked the holders that its disk remembered, which had been drained and truly said that they had no such file.
The verdict checked that the copy was current, but not that the right nodes had been asked.

**Fix.** A file counts as lost only if, when the asking began, the copy was current and every voter of its log was among those to ask (`node/src/history/loss.rs`).
The log's own membership cannot be older than the catalog that lists the file.

**Test.** `former_holders_do_not_prove_that_a_file_is_lost`, in `node/tests/simulation/compaction/old_disk.rs`.

**Cost.** A file that is truly lost is listed a moment later while a copy moves.
