# N600: a truck that sleeps by the fence is driven off unguarded

State: fixed.

**Found by** an independent tester (a model). Release 0.6.1 has it too.

**How it showed.** Trucks parked just inside a yard's fence, with an error of 5 m in each fix. They slept, got a plan that secured the yard, and were driven off.
With the plan saved before the sleep, all raised `exit`. These are the exits of 100 such trucks in `scan`, with the plan saved during it:

| inside the fence by | 5 s tracker | 30 s tracker |
|---|---|---|
| 3 m | 31 | 49 |
| 8 m | 83 | 92 |
| 15 m | 100 | 100 |

**Cause.** Within 20 m of the fence, a truck is inside once all its fixes of 10 s are. One that reports gets there sooner or later. A sleeper has one try, with its last fixes.

**Fix.** A silent truck that no zone secures yet is inside if one of its last fixes is, and none since, nor any of its last 8 s, is over 30 m outside (`Scene::asleep_in`).

**Cost.** A truck that sleeps a few metres outside the fence is more often taken to be inside. It already was if its plan came first.

**Test.** `a_truck_that_sleeps_by_the_fence_*`, in which 351 of 400 were raised before. [N601](N601-sleepers-last-fixes-disagree.md) is what stays.
