# F237: the bridge's second connection starves its backlog

State: fixed

**Found by** an independent tester (a model), who read the fixes to the clients: the script `bypass-starves-the-backlog.py`. It was never released.

**How it showed.** A link with half as much again as its traffic was cut for 21 s. In four runs, a mean of 3,250 fixes then ended as `late`, against 1,000 before the fix of [F71](F71-one-retry-stops-the-bridge.md)'s full window.

**Likely cause.** The second connection spent the link on the newest fixes, while the oldest ran out of time.

**Fix.** It is gone, for [F213](F213-second-connection-wipes-the-session.md)'s sake.

**Test.** None of its own, and we did not repeat the measurement: the bridge's sending is again the code that the tester compared with. F213's test fails if a second connection comes back in that form.
