# F503: an export is dated by a new coordinator's wrong clock

State: fixed

**Found by** an independent tester (a model), on the core, with the script `F503-export-dated-by-the-coordinators-wrong-clock.py`.

**How it showed.** All nodes restarted, one with a clock 40 days fast. An export through another node was logged 40 days ahead.

**Cause.** A regression of [F430](F430-export-dated-at-the-nodes-stop.md), which takes the date from the coordinator's status. Until its first heartbeat, that gave its own clock.

**Fix.** Until then, status goes by a majority of the control log's clocks (`known_wall_ms`, in `node/src/clock.rs`).

**Test.** `a_coordinator_that_has_just_started_does_not_date_the_log_by_its_own_clock`, in `simulation/clocks.rs`, fails without the fix. The script passes.

**Cost.** None.

**What remains.** If no majority of clocks has agreed since the start, the coordinator's own is still used, since status must answer then too.
