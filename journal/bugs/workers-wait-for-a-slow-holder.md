# One worker after another waits for an annex's slow holder

State: fixed

**Found by** the simulation `a_slow_machine_costs_about_what_a_dead_one_does`, at seed 57. With a delay of 1,500 ms on one of six machines of three nodes, an alert took 3,486 ms, where 3,000 is allowed. The answers were right.

**Cause.** In each of four attempts, one worker lagged in the Store stage, by 0.3 to 1.5 s. The log does not name whom it called; the rest follows from those times and the code.

- A call to a group turns to the other holders once the awaited one is known to be slow. A node has pulses only to those that share a log with it. Any other is found slow by a look at the link, 750 ms into the call at best. The coordinator gives a straggler 600 ms. So it blamed the healthy worker, and the next one had to find out anew.
- The slow holder stayed the first to be called, even after another had answered. Each later call lost 300 ms.

**Fix.** `call_group` asks the others as soon as the look's own pulse is overdue, 500 ms into the call, and then forgets whom it called first. A peer's state is judged as before, so layouts and handovers are no quicker to avoid a busy node.

| slowest alert, ms | before | after |
|---|---|---|
| seed 57 | 3,486 | 1,050 |
| seeds 0 to 71 | 3,486 | 2,057 |
| seeds 72 to 143 | 2,052 | 2,093 |

The slice at fault is now published by its first attempt, 543 ms after the close. The two changes were not measured apart.

**Wrong guess.** The longer rest and the short path for empty slices had come just before the failure, and were suspected. The fix touches neither.

**What is left.** 500 ms is close to the 600, so between distant sites one attempt may still be lost. The change is untried on real nodes under overload.
