# N851: an outage on hairpin bends makes convoys of a column's pieces

State: open. Found by an independent tester (a model), in [its own outages](../outages-on-winding-roads.md).

**Since [one share a vehicle](../one-share-a-vehicle.md),** which replaced the rule that is described below, no witnesses are asked, and seed 41 is mended. Seed 24 still shows it. [N850](N850-queue-sets-off-in-an-outage.md) has the rate.

**Steps.** Run [N850's script](../../tests/known-bugs/open/N850-outages-on-winding-roads.py) with one of the seeds below as `SEEDS`. A column drives through bends of 170° with radii of 100 to 400 m, and a fifth to seven tenths of its trackers stop.
That gave a false convoy in 10 of 99 such columns. One of 99 on right-angled corners had one too (seed 71), whose cause was not found.

| seeds | cause, from the reference's `holds` |
|---|---|
| 41, 61, 205, 320, 588 | The 16 witnesses are those that were nearest. At a hairpin most of them were on the other leg, 220 m across, and drive the other way. They outvote the few ahead and behind, which stay. |
| 24, 306, 447, 504, 527 | At 17 m/s or more, the silent are reckoned off the bend before they count as unheard. The column breaks while no cut exists, or while its neighbours seem to be heard 500 m away. |

**Fixes that lost.** Both leave the second cause's 5 of 99.

| a set has not left the rest while | of the first 5, mended | why not |
|---|---|---|
| its nearest witness stays | 5 | It changes SUMO's mild city, which has no outage. |
| its three nearest witnesses stay | 5 | SUMO without outages is the same. But by reading, it hides eight that leave a crowd as five and three, with a gap between, for as long as their neighbours are unheard. |

Distances alone do not tell that story from a hairpin.

Witnesses that were heading the same way, or were nearest along the crowd's own links, [mend those 5 too](../queues-and-yards.md#n851-witnesses-on-the-same-leg), but only 2 of 15 on new seeds.
The first changes traffic without an outage, and the second delays a convoy in SUMO's city. No false group of this entry has been shown to have the same input as a true convoy.

**To try.** The second cause needs what [N750](N750-slow-trackers-out-on-a-tight-bend.md) does. That changes what a shard sends of a cut.
