# N850: a standing crowd that moves off during an outage becomes convoys

State: open. Found by an independent tester (a model), in [its own outages](../outages-on-winding-roads.md).

**Since [one share a vehicle](../one-share-a-vehicle.md),** which replaced the rule that is described below, 33 of 120 of the script's stories give a false group, against 9 before and 68 in 0.6.1.
A piece is let go once it is 300 m from the rest or has waited 270 s, or if under a quarter of a queue that stood is missing. Seeds 114 and 167 still show it.

**Steps.** Run [the script](../../tests/known-bugs/open/N850-outages-on-winding-roads.py) with `SEEDS=114`, or 167. A queue of 70 to 180 stands, a fifth to seven tenths of its trackers stop, and it then drives off as a whole.

**How it shows.** About 70 s after it sets off, its pieces start as groups, or the crowd's own ID becomes a convoy. That befell 22 of 114 such queues, also on straight roads. In 18 of them this row let a piece go.

**Cause.** The definition's row "it has driven off" lets a set go that stood and now moves, if under 16 witnesses are heard. It is meant for five that leave a silent yard.
It does not ask whether the other heard members have set off too. So it even lets go of 30 that are in one cluster with 87 more.

| the row holds only if | of the 22, mended | what it gives up |
|---|---|---|
| the company and the witnesses that stay are at most 50 | 3 | Little: SUMO's events are the same in 16 of 18 runs with and without outages, and in two one start differs. |
| they are under a quarter of the cut | 15 | A quarter or more of a yard that leaves while all the rest is silent. It would be held back for up to 18 minutes. |

The second pair of stories gives the same input, but for the road: those that are heard could not have left a single file without the silent between them. So one answer must be chosen.
Neither was adopted, since the first mends little, and the second gives up true convoys. Both are in `journal/experiments/cuts-and-setting-off.patch`.

A third fix [was built and undone](../outages-on-winding-roads.md#a-queue-that-sets-off), since it hid true convoys too. Of 41 false groups in 199 queues, 18 have the same fixes as a convoy that leaves a silent yard.

Holding the pieces back only if a silent member stood between them [lost too](../queues-and-yards.md#n850-a-silent-member-between-the-pieces), in three forms. Each delays true convoys that stood among silent trucks.
Of 40 false groups in 221 new queues, 18 provably have the same input as a true convoy: the same fixes come if the silent stay parked, and the piece is then a convoy.

The fix of [N965](N965-packs-leave-a-silent-lay-by.md) is the same choice, made for the true convoy. It raised the 22 of 114 to 28, and the 40 of 221 to 46.
Of 200 queues that [set off in a wave, and stretch](../queues-and-yards.md#an-independent-test), it raised 75 to 106.
