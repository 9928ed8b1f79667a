# N375: a revocation that a restore has repeated from the disks never reaches the store

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A token was revoked while the store was down. A restore on the same machines kept it revoked, but a second one on new machines took it.

**Cause.** A cluster uploaded only the entries of its own timeline.

**Fix.** It uploads every revocation and period on its disk, each under its author's name, so whom they bind is unchanged.

**Test.** `tests/known-bugs/cluster/fixed/N375-*.py`, seen to fail.

**Cost.** None.
