# N195: an export just after the clocks' step is not final

State: fixed

**Found by** an independent tester (a model).

**How it showed.** N42 still showed within 0.3 s of the step.

**Cause.** The node went by its peers' last reports of their clocks.

**Fix.** Its own clock counts too.

**Test.** `tests/known-bugs/cluster/fixed/N195-export-just-after-clock-step.py`, which the tester saw fail.

**Cost.** A node whose clock alone is fast refuses a future `until` that this clock has passed. Clients then try another.
