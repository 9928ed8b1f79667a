# N433: with a dead or slow store, a newly guarded truck's `exit` or `dark` was lost

State: fixed; see [sleepers](../sleepers.md). The rest describes release 0.6.1.

**Found by** an independent tester (a model), with two scripts on a cluster.

**How it showed.** `history_local` was 10 minutes. A truck parked, and got its plan two minutes later. With a dead store it raised no `exit`, and with one that took 2 s for each read no `dark`.

**Cause.** The question for its last hour was put off whole, though the fixes that mattered were on the disks.

**Fix** (`evidence_for` in `dispatch/src/triage/driver.rs`). If the hour is given up, the part on the disks is read. Only the trucks with under two fixes there stay due.

**Test.** A script that the tester saw fail. The one below has replaced it, and differs only in a longer sleep.

**What is left.** A truck whose last fixes are in the failing store is missed if it wakes first, or once they are an hour old: `tests/known-bugs/cluster/fixed/N433-last-fixes-in-a-dead-store.py`.
To wait for them stops all alerts. It takes a `history_local` of under an hour.
