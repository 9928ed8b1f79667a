# N601: a sleeper whose last two fixes disagree is not secured

State: open.

**Found by** an independent tester (a model). Release 0.6.1 has it too.

**Steps,** in `scan` with a secure yard of 180 m and a tracker of 5, 30 or 60 s. The truck sleeps for an hour, and wakes 3 km away. No `exit` comes in these cases:

1. It stands in the yard, and its last fix, or the one before, is thrown 160 m outside. The plan is saved during the sleep. With the plan saved before, `exit` comes.
2. It drives in, and its tracker is switched off after one fix inside, or after two that span under 8 s. It does not matter when the plan is saved.

The first with a wild last fix, and the second, also showed on a cluster.

**Cause.** To be inside takes two fixes that span 8 s, so that one wild fix raises nothing. Only the last ones are tried, and a slow tracker's [rest](../sleepers.md) has only two.

**What could be done.** A wild fix before the last could be told from an arrival if a rest kept a third fix, which changes the shards' table. A slow tracker's wild last fix looks like a truck that has just driven out.
A single fix inside looks like a wild one, but the track that leads to the gate, or a stated speed of zero, speaks for it. None of this was tried.
