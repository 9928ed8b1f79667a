# N46: dead store blanks the console

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** With a short `history_local` and a dead store, a restarted node lists no incidents.

**Cause, by reading.** The board reads all its past before it answers.

**Expected failure.** `tests/known-bugs/open/N46-dead-store-blanks-the-console.py`.
