# N855: four fixes can misjudge a sleeper whose whole track would tell

State: open. Found by an independent tester (a model); [the sleepers' entry](../sleepers.md#a-second-tester) has the table.

**Steps.** Run [the script](../../tests/known-bugs/stress/sleepers-and-thefts.py) with `LIST="last two wild"` or `LIST="left straight"`. Each truck gets its plan while it is silent, and wakes far away.

| with a fix every 1 to 5 s | wrong |
|---|---|
| It parked under 40 s before its sleep, and its last two fixes are thrown out of the yard. The theft is missed | 5 of the 123 whose last two are wild |
| It pulled away under 20 s before it fell silent just outside. `exit` is raised, though it left before its plan | 11 of the 222 that drove straight out |

**Cause.** A rest keeps the fixes of 40 and 10 s before the last, and the last two. The first truck then has one fix inside, like one that passes. The second shows no course in the yard, like one that is parked.

**To try.** Keep two more, from 5 and 20 s before. That costs every sleeper of a quick tracker half as much again.
Taking the last two fixes for a course would mend the second story, but noise gives a reflected pair a course too, and that misses thefts.
