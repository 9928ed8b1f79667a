# L2: stale control log never resumes

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** After `trust-disk` on a control log that is slices behind, no alert is published again. One that has missed an order takes no other.

**Cause, by reading.** As for N43. Nodes also keep their newer topology, on which the stale log accepts no change.

**Expected failure.** `tests/known-bugs/open/L2-stale-control-log-never-resumes.py`, `tests/known-bugs/open/L2-stale-control-log-takes-no-change.py`.
