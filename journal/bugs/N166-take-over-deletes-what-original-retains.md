# N166: a plain `take-over` deletes history that only the restore has let expire

State: fixed

**Found by** an independent tester (a model), with the script `take-over-deletes-what-original-retains.py`.

**How it showed.** Retention went from a day to a year after the backup. The restore went by the day, and its takeover deleted the objects that a later backup needed.

**Cause.** [N35](N35-take-over-deletes-the-last-copy.md)'s check took every object that the backup had listed for harmless, whatever had struck it off since.

**Fix.** Such an object is harmless only while the log's retention has deleted nothing.

**Test.** `no_plain_takeover_deletes_what_only_the_restores_retention_has_let_go`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** A key does not tell its object's age. So in a cluster that is older than its retention, any unlisted object needs `--accept-loss`, also one that an erasure has rewritten.
A restore still has its backup's retention, which applies to the objects after the takeover.
