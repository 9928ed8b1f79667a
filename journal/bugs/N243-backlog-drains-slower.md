# N243: near the limit, a backlog drains more slowly since F221's fix

State: gone, with its suspected cause and its script. The fix of `260ebc48` was undone: with it, `slow-loss` twice stalled ingest for over 3 s, against 1.2 s without. Its code is in [a patch](../experiments/slack-and-intake.patch).

**Found by** an independent tester (a model).

**How it showed.** With 1.1M vehicles, three nodes and the sender on one core, a backlog's slowest acknowledgement took 10.5 and 12.9 s, against 4.6 and 5.1 s before `260ebc48`. About 130 timely fixes ended as `late`, against none. At 0.7M none did. One run at 0.9M favoured the new build, and the machine was shared.

**Cause.** Not isolated. Detection now has ingest's priority, and a leader refuses fixes while earlier ones have waited for a second.

**Fix.** None has been tried. F221's fix stays, since it keeps alerts on time in most floods.

**Test.** `tests/known-bugs/stress/N243-backlog-drains-slower.py`, which needs cores of its own.
