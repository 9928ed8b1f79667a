# N1185: a truck that parks just past a gate raises a false `stop`

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** It waits at a gate, drives 120 m into its stop zone, sends a fix, and is switched off. It raises `stop` at the gate. So does one that drives on into a tunnel.

**Cause,** as read. It came with the fix of [N1062](N1062-stop-with-the-engine-off.md). `unheard_stop` uses `trace.stand` though the last fix is over 100 m from it.

**To try.** Check that the last fix is at the stand, as `stop_by` does.

**Test.** [`open/N1185-false-stop-at-the-gate.py`](../../tests/known-bugs/open/N1185-false-stop-at-the-gate.py), an expected failure.
