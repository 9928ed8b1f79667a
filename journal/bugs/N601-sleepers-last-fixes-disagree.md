# N601: a sleeper whose last two fixes disagree is not secured

State: fixed. See [the sleepers' entry](../sleepers.md#last-fixes-that-disagree).

**Found by** an independent tester (a model). Release 0.6.1 has it too.

**Steps,** in `scan` with a secure yard of 180 m and a tracker of 5, 30 or 60 s. The truck sleeps for an hour, and wakes 3 km away. No `exit` comes in these cases:

1. It stands in the yard, and its last fix, or the one before, is thrown 160 m outside. The plan is saved during the sleep. With the plan saved before, `exit` comes.
2. It drives in, and its tracker is switched off after one fix inside, or after two that span under 8 s. It does not matter when the plan is saved.

The first with a wild last fix, and the second, also showed on a cluster.

**Cause.** To be inside takes two fixes that span 8 s, so that one wild fix raises nothing. Only the last ones are tried, and a slow tracker's [rest](../sleepers.md) has only two.

**Tests.** `a_sleeper_is_in_its_yard_*` and `a_truck_that_drives_in_*`, which both failed before.
