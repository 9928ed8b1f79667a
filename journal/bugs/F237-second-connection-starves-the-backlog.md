# F237: the bridge's second connection starves its backlog

State: fixed

**Found by** an independent tester (a model), who read the fixes to the clients: the script `bypass-starves-the-backlog.py`. It was never released.

**How it showed.** A link with half as much again as its traffic was cut for 21 s. In four runs, a mean of 3,250 fixes then ended as `late`, against 1,000 before the fix of [F71](F71-one-retry-stops-the-bridge.md)'s full window.

**Likely cause.** The second connection spent the link on the newest fixes, while the oldest ran out of time.

**Fix.** It is gone, for [F213](F213-second-connection-wipes-the-session.md)'s sake.

**Test.** `a_backlog_opens_no_second_connection`, in `bridge/tests/connection.rs`. It guards the cause. We did not repeat the measurement.
