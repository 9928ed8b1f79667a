# F51: a node that returns goes far past its memory while it catches up

State: open

**Found by** an independent tester (a model), on overload and memory: the script `stress/returning-node-passes-memory.py`.

**How it showed.** Three nodes carried 4 million vehicles. One was killed and came back 50 s later, and its peak was 440 to 880 MiB over `memory`, where 256 are allowed.

**Cause.** Read from the code, and not profiled. A node starts all its copies at once, and each builds the state of a snapshot while it still holds the old one.
They do not take turns, and nothing looks at `memory`.

**Fix.** None has been tried, for lack of time.

**Expected failure.** `tests/known-bugs/stress/returning-node-passes-memory.py`, which takes 200 s and 9 GB. On the way to 0.5.0 it still showed 525 MiB over.
