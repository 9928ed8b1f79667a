# K6: a restart forgets the lost files, and readers get only a 503

State: fixed

**Found by** its authors, who listed it in [lost files](../lost-files.md).

**How it showed.** After a restart, status listed a damaged file again only once something had read it, so an export got a 200 and broke off. A reader of the feed got a 503 at a lost file of alerts, and tried again for ever.

**Cause.** The list was in memory. And a loss in the log's own folder was reported like a copy that is not ready.

**Fix.** An empty file `lost-...` beside each lost file has a starting node seek it at once. 0.4.0 ignores or deletes such marks.
A reader of the feed gets a 409 that names the file, and the slice after which to read on.

Readers and webhooks still do not skip the gap by themselves. The file may yet be put back, and skipping would lose its alerts in silence.

**Test.** `lost_files_are_still_named_after_a_restart_and_a_reader_is_told_where_to_go_on`, in `node/tests/simulation/compaction/lost.rs`.

**Cost.** None.
