# N481: a node's pause leaves a half-closed sender without an answer

State: open. No fix has been built.

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it shows.** Under load with pauses, 6 of 2,712 senders that shut their sending side after the request got no answer. Sending again is safe.

**Cause.** `HalfClose` measures `GAP_MAX` by when it reads the input's end, and not by when that came.

**Expected failure.** `open_n481_*`, on a paused clock. `tests/known-bugs/stress/N481-*.py` shows it on a real node, but by a race.
