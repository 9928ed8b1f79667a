# F56: one hung disk makes exports hang on healthy nodes

State: fixed

**Found by** an independent tester (a model), on storage, with the script `storage/hung_disk_hangs_exports_elsewhere.py`.

**How it showed.** A node's reads blocked while its process lived. Exports on three of four other nodes neither ended nor failed. Retention stopped too.

**Cause.** The network gives up only on a silent peer. Reads, copies and the spreading of a new file all waited for a live one without a deadline.

**Fix.** A read asks holders that are known to be slow last, asks the next as well after 2 s, and fails after a minute. It does not give the first up, since a plain deadline would never let a large piece through a slow link.
A copy turns to the next holder after 20 s for one piece. A new file is listed once a majority has it and the rest have had as long again, and 2 s at least.

**Test.** `one_hung_disk_holds_up_no_export_and_no_retention_elsewhere`, in `node/tests/simulation/compaction/waits.rs`.

**Cost.** A slow read may be made on up to three holders. A holder that is less than half as fast as the majority fetches a merged file a second time.
