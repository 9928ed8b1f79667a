# N125: lost late file is left out of replay

State: fixed

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A replay leaves out the late positions of a file that every copy has lost without saying so.

**Cause.** `node/src/read/tracks.rs` skips it on purpose, since it would block a week of replays.

**Fix.** It still does, and says so: each track has `late_file_lost`, the CSV has a `warning` row, and the console's legend has a line. The runbook had promised a refusal, which would withhold a week of intact timely tracks for good.

**Test.** `a_damaged_file_of_late_fixes_is_repaired_*`, in `node/tests/simulation/compaction/kept.rs`. The script that first showed it, now in `tests/known-bugs/cluster/fixed`, fails without the fix, and passes with it.

**Cost.** Every replay of that shard's week before the file is marked, though few lack anything.
