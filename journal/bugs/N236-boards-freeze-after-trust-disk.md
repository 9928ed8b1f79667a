# N236: boards freeze after `trust-disk` on the control log

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Nodes that had kept running showed no new alert for as long as a console was open.

**Cause.** [L2's fix](L2-stale-control-log-never-resumes.md) ends the board's task without an error in a new era, and its caller waited only for an error.

**Fix.** Any end rebuilds the board.

**Test.** `tests/known-bugs/cluster/fixed/N236-*.py`, which the tester saw fail.

**Cost.** None.
