# F147: an export ends as whole but lacks saved fixes, if its leases were missed

State: fixed

**Found by** an independent tester (a model), on the core, with the script `record2/export-short-after-cut.py`. It is what the fixes of [F93](F93-retention-under-export.md) and F125 left.

**How it showed.** A node was cut off for 70 s under a slow export, with retention on. The export went on afterwards and ended normally, without 131,882 of 138,000 fixes.

**Cause.** A lease lapses after a minute, and a nearly full disk ignores it. Nobody told the export, which lists each shard only when it gets there, and took what was left.
The leases were the only guard, and they cannot be perfect.

**Fix.** The export checks instead of trusting. Each copy remembers the latest bound that a checkpoint has expired by (`node/src/shard/archive.rs`), and gives it in its answer to a lease.
The answers to the first lease settle where the export starts. A leader refuses to list a window that begins before its bound, and the export also fails if any holder has
reported a later one, since a leader forgets its own at a restart (`node/src/history/lease.rs`).

**Test.** `an_export_whose_leases_have_lapsed_fails_instead_of_ending_short`, in `node/tests/simulation/compaction/waits.rs`, with and without a restart of the leader.

**Cost.** Such an export now breaks off, also if the span that expired happened to hold no fix. The lease's answer has 8 more bytes.

**Limit.** The bound is in memory. If all of a shard's copies restart after a missed lease, and before the exporting node has heard from any, nobody knows of it.
Storing it would take a new checkpoint format.
