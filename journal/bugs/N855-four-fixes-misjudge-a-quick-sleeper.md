# N855: four fixes can misjudge a sleeper whose whole track would tell

State: fixed. Found by an independent tester (a model); [the sleepers' entry](../sleepers.md#a-second-tester) has the table.

**Steps.** Run [the script](../../tests/known-bugs/stress/fixed/sleepers-and-thefts.py) with `LIST="last two wild"` or `LIST="left straight"`. Each truck gets its plan while it is silent, and wakes far away.

| with a fix every 1 to 5 s | wrong |
|---|---|
| It parked under 40 s before its sleep, and its last two fixes are thrown out of the yard. The theft is missed | 5 of the 123 whose last two are wild |
| It pulled away under 20 s before it fell silent just outside. `exit` is raised, though it left before its plan | 11 of the 222 that drove straight out |

**Cause.** A rest keeps the fixes of 40 and 10 s before the last, and the last two. The first truck then has one fix inside, like one that passes. The second shows no course in the yard, like one that is parked.

**Fix.** A rest gets a fifth fix if its place changes in its last 10 s, and that fix is chosen by the track's shape. [The sleepers' entry](../sleepers.md#a-fifth-fix) has the options, the cost and what stays.

**Tests.** `a_truck_that_pulls_away_*` and `*_though_a_reflection_throws_some_fixes_out` in `triage/tests/guard/sleepers.rs`. Both were seen to fail first.

**A second tester** (a model) ran the script with the new seed 4402 on `3d8a0a03`. At 1 to 5 s, invented exits fell from 14 to 1, and missed thefts from 2 to 0.
Slower trackers were as before: 17 thefts with a wild last fix are missed, which are [the stated limits](../sleepers.md#a-second-tester).
