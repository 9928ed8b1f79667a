# N663: a sleeper whose last fixes disagree can be put on the wrong side of the fence

State: fixed, down to stated limits; see [the sleepers' entry](../sleepers.md#the-course-before-the-sleep). The false alerts came with [the fix of N601](../sleepers.md#last-fixes-that-disagree). Before it, none of these stories raised one, and more thefts were missed.

**Found by** an independent tester (a model). It was not run on 0.6.1, which has no such rule.

**Steps,** in `scan`, with secure yards of 80 to 400 m and trackers of 1 to 60 s. Each truck is silent for twelve minutes, and gets its plan meanwhile.

| story | `exit` in 90 runs | before N601's fix |
|---|---|---|
| It drives out, falls silent 45 to 400 m past the fence, and wakes 5 km away. No fix is wild | 22, at every rate | 0 |
| The same, but it wakes where it fell silent | 0 | 0 |
| It drives through the yard at 10 m/s, falls silent 45 to 300 m past it, and wakes far away | 15 | 0 |
| It passes 45 to 120 m from the fence at 14 m/s, and one of its last two fixes is thrown inside | 41, also at 1 and 5 s | 0 |
| It is parked outside, one of its last two fixes is thrown inside, and it wakes 150 to 600 m on | 37, at 10 s or slower | 0 |

A wild last fix inside does the same under a plan that came before the sleep. On 600 ordinary trips to a yard, with three random gaps each and 3% wild fixes, the counts of all alerts were as before.

The other way round, a truck stands in its yard, its last fix is thrown over 300 m out, it gets its plan in its sleep, and it wakes far away. With a tracker of 30 or 60 s, no `exit` comes.

**Cause.** `Scene::slept_in` takes any last fix within 300 m for a possible reflection, and any feasible one beyond that for a drive. A slow tracker's rest has two fixes, so its stories cannot be told apart.
A faster one's can: its last fixes lie on one line at one speed, which a reflection does not do.

**A fix to try.** Take a last fix as sound if it is where the course of the earlier ones leads. For one inside the zone, that must not undo an arrival.

**Later.** A last fix that is thrown up to 2 km no longer hides a theft, unless it lies straight ahead. [The price](../inside-a-secure-zone.md) is more false exits of slow trackers that fall silent as they leave.
