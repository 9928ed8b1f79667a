# F221: in a flood, alerts seem to come later than before after the coordinator restarts

State: open

**Found by** the developers (models), in the fault scenario `swamped`.

**How it showed.** The slowest alert of each run, on a machine at a load of 80 to 170. The scenario passed its other checks each time. Seed 1 cuts the coordinator's power once.

| seed | `ba14cf0` | `65ff905`, or that with the fixes of F211 and F212 |
|---|---|---|
| 1 | 5.1, 5.2, 6.6 s | 13.5, 13.9, 9.6 s |
| 2 | 9.6 s | 4.3 s |
| 3 | 7.7 s | 10.0 s |

An earlier run of the newer code gave 14.2 s. So seed 1 points to a regression, and the other seeds do not. The flood's rate is measured anew in each run, and varied twofold.

**Cause.** Not known. In both runs over 10 s, the late slice closed just after the node had come back, and the coordinator logged a stage that took too long. The fix of [F51](F51-returning-node-passes-memory.md) makes a node
catch up more slowly, which makes it the first suspect. The changes to detection between the two commits also cost time before the alerts.

**Not tried,** for lack of time: runs on a quiet machine, and runs with each of those changes undone.

**Expected failure.** None, since it takes a busy machine and shows only now and then. `convoy-faults run swamped --timed` fails when it does.
