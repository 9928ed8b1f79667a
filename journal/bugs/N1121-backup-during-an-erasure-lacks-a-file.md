# N1121: a backup during an erasure restores with a lost file

State: fixed. Found by an independent tester (a model).

**How it showed.** `backup` succeeded. Its restore listed a late file as `LOST`, and `export --late` got 409. An export that was under way during the erasure broke off with "no copy has the file".

**Cause.** Only a segment that was replaced outlasted its edit. One that an erasure had emptied, or that had expired, was deleted at once. A backup takes its cut first, and links the files only when every node has one.

**Fix.** A node deletes no file of history from before its cut until that is saved or let go, whatever has struck the file off. An emptied segment is retired like a replaced one, for the exports.
Expired segments are not, since an export holds those with a lease, and a full disk needs their room at once.

**Cost.** An erasure that only empties files now takes a minute, as others do. A backup that fails holds deletion back for up to 30 s.

**Tests.** `a_backup_has_the_files_that_an_erasure_or_retention_deletes_…` and `an_export_outlasts_an_erasure_that_empties_its_files`, in `simulation/compaction/under_way.rs`.
