# K37: CI passes a fault scenario that breaks a promise of time

State: open

**Found by** the review that listed the promises and the known bugs.

**How it shows.** A scenario of kills, pauses, cuts, disks or overload that breaks `AlertTime`, `IngestTime` or `Timely` is shown as `SLOW`, and the run passes.
There are two more gaps: no scenario requires a silence or a concern alert, and the simulated power loss keeps unsynced changes to folders.

**Cause.** A busy machine can break those promises too, and the runner cannot tell that from a fault. So `.ci/run` does not give it `--timed`.

**Fix.** None has been tried, for lack of time.

**Expected failure.** `tests/known-bugs/cluster/K37-slow-scenario-passes.py` stops every node for 15 s during `kill-at-random`. Batches took 14 s and thousands of fixes
were `late`, and the runner exited with 0. The other two gaps are missing checks, and have no script.
