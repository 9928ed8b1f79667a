# N46: a dead store blanked the console

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** With a short `history_local` and a dead store, a restarted node listed no incidents.

**Cause.** The board reads the last hour before it answers.

**Fix** (`dispatch/src/board/follow.rs`). If some of that hour may be in the store, and its start cannot be read in 2 s, the node keeps a board of what the disks have.
That one has `complete` false. The whole board replaces it once the start can be read.

**Tests.** `a_new_board_lists_new_alerts_while_the_store_hangs_and_all_once_it_is_back`, and `tests/known-bugs/cluster/fixed/N46-dead-store-blanks-the-console.py`.

**Cost.** The short board lacks the assessments and actions that are in the store, but for those pinned to open incidents.
