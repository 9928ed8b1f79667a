# N118: expired fix comes back

State: open. Four fixes were weighed. [A fifth](../expired-repeats.md) was built, and undone.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A position that was sent again as a late one appears in `export --late` once retention has deleted the first.

**Cause.** Late repeats are stored, and are hidden only by comparing them with files that still exist. Once the first is gone, a repeat looks like any late position.

| fix | against it |
|---|---|
| Hide late rows once retention has passed their own time. | Rows that repeat nothing would go up to seven days early. |
| Keep the first for as long as a repeat may be kept. | Fixes would outlast their period by up to seven days. |
| Look each late row up as it arrives. | A backlog would read the archive, and the store, on ingest's path. See [K22](K22-backlog-makes-fixes-late.md). |
| Have compaction rewrite each late file without its repeats. | This is the right one. It needs other shards' files, a mark in the catalog, and a retention that waits for it. A mistake would delete kept positions. |

**Expected failure.** `tests/known-bugs/open/N118-expired-fix-comes-back.py`.

**What the fourth fix takes.** Dropping repeats soon after they arrive is not enough, since one may come a moment before its first expires. So retention must go in rounds:
ingest refuses late rows from before the new start, every late row so far is adopted and sifted, and only then do the shards delete. Exports must meanwhile compare with files that are past the shown start.
Sifting reads the timely files, so a dead store would hold up all retention. This belongs in the design of the files' merges, and has not been built.
