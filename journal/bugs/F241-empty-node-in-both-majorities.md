# F241: a restore still draws two IDs if an empty node makes up both majorities

State: open

**Found by** an independent tester (a model), who was checking the fix of [F194](F194-restore-draws-two-ids.md).

**How it shows.** Of four machines, one is gone and one has an empty folder. The link between the other two is down, and both are given `trust-disk`. Each draws its own ID. Once the link is mended there is no coordinator,
and no message names the split. The backup is unharmed, so restoring it again mends this.

**Cause.** A node may draw the ID once most of the control log's holders answer (`node/src/cluster/restore.rs`). An empty node answers both, and promises nothing.

**Fix.** None has been tried, for lack of time. Not counting empty nodes would block a restore from one surviving folder for good. The empty node could instead promise itself to the first that asks.

**Expected failure.** `tests/known-bugs/restore/F241-restore-draws-two-ids.py`.
