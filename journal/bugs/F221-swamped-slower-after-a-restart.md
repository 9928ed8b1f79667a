# F221: in a flood on a shared core, alerts come late after the coordinator restarts

State: open

**Found by** the developers (models), in the fault scenario `swamped`.

**How it showed.** The slowest alert of each run, on a machine at a load of 80 to 170. The scenario passed its other checks each time. Seed 1 cuts the coordinator's power once.

| seed | `ba14cf0` | `65ff905`, or that with the fixes of F211 and F212 |
|---|---|---|
| 1 | 5.1, 5.2, 6.6 s | 13.5, 13.9, 9.6 s |
| 2 | 9.6 s | 4.3 s |
| 3 | 7.7 s | 10.0 s |

An earlier run of the newer code gave 14.2 s. So seed 1 points to a regression, and the other seeds do not. The flood's rate is measured anew in each run, and varied twofold.

**It is no regression.** The fix of [F51](F51-returning-node-passes-memory.md) makes a node catch up more slowly, and was the first suspect. So we ran `convoy-faults run swamped --timed` on a 32-core AMD EPYC
with no other work: the two commits in turn, four times each, with seeds 1 to 3 side by side on eight cores each. All 24 runs passed.

| | `ba14cf0` | `8444273` |
|---|---|---|
| slowest alert, seed 1 | 5.4, 5.8, 4.1, 2.8 s | 2.5, 3.9, 4.2, 2.0 s |
| seed 2 | 4.1, 5.0, 3.5, 3.2 s | 4.5, 3.3, 4.0, 2.2 s |
| seed 3 | 5.5, 5.7, 2.6, 7.0 s | 3.6, 5.4, 6.0, 3.7 s |
| recovery after the flood: median, and range | 7.5 s, 3.4 to 20.4 s | 10.6 s, 6.3 to 20.1 s |

Alerts are no later. Recovery takes about 3 s longer, which may be F51's cost. Each commit ran its own fault runner, whose loads differ a little.

**Cause.** Inferred, not traced: the three nodes' one core was shared with other programs. In both runs over 10 s, the late slice closed just after a node had come back, and the coordinator logged a stage that took too long.
That is the [known fault](../../docs/guarantees.md#known-fault) of cores that are not the node's own. [Two causes](refusals-starve-on-a-slow-core.md#winning-the-alerts-back) were later found and removed.

**Expected failure.** None, since it takes a busy machine and shows only now and then. `convoy-faults run swamped --timed` fails when it does.
