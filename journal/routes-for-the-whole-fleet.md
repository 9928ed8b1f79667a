# Routes for the whole fleet

**Problem.** Every node holds the whole model, so a quota picks the trips that teach it. The share that taught fell with the square of the fleet,
the model's bound was fixed at the founding, and a guarded truck had no preference. The aim was that 8M vehicles on twelve nodes score nine tenths of the share that 2M do on three.

**Result: that aim is missed.** The bound can now change, guarded vehicles always teach, and the share falls in proportion to the fleet beyond 4.4M. But more machines still cover no more.
One design meets the aim in an experiment, and is [not built](#the-next-step). A full model now [forgets by area](#forgetting-by-area).

## Method

The runs are scaled down. The fleet, the area, the quota's constants and the model's bound are all divided alike, so the density is that of `--preset continent` with 16M vehicles.
All options score the same traffic in one process. Each figure is of one run, and none was repeated at full size or on a cluster.
*Scorable* is the share of the trips under way that have a company of two.

## Where a model can live

At a fortieth of full size, seed 21: [the patch](experiments/routes-by-region-and-by-quota.patch), on `131e0b14`. Sizes are scaled back up. The bound is 818 MB.

| 8M vehicles, but for the first row | scorable at 30, 60, 90 min | the largest model at 60 min | alerts from 60 to 90 min |
|---|---|---|---|
| 2M, all teach | 39, 87, 90% | 730 MB | 368 |
| **as it was** | **3, 11, 16%** | 280 MB | 249 |
| 2.2M teach, by districts of 3 km | 14, 33, 35% | 700 MB | 980 |
| 2.2M teach, drawn by trip, and so by how busy a road is | 19, 36, 45% | 750 MB | 231 |
| all teach, until their origin has three trips a flow | 33, 44, 49% | full | 1,261 |
| all teach | 33, 43, 47% | full | 11,041 |
| all teach, with four times the memory on every node | 48, 91, 97% | 2,460 MB | 1,043 |
| **four models, by the trip's origin, in squares of 47 km** | **46, 89, 93%** | 790 MB | 1,937 |
| the same in squares of 190 km, of which one model got nearly none | 47, 75, 78% | full | 3,003 |

- **Tiles that shards cache** were not built. A shard's vehicles are everywhere. The tiles round a twelfth of the vehicles and their origins were 27% of the whole model in one round of 30 s,
  and 57% within ten minutes. That is 870 MB and 1,750 MB at 90 minutes: more than the bound, even before a node is a copy of other shards.
- **A smaller model** has no large part to drop. At 90 minutes, postings were 37% of it, roads 19%, tiles' overhead 19%, pairs 15% and calls 1%.

## Scorable is not the aim

We had expected to pick the row with the highest share. The planted anomalies say otherwise.
At an eightieth of full size, seed 22, 2% of trips odd, counting the trips from 90 to 180 minutes: [the patch](experiments/routes-quotas-against-the-truth.patch), on `2c09b9dc`'s packed states.

| 8M vehicles, but for the first row | odd trips found | of detours | alerts that are true |
|---|---|---|---|
| 2M, all teach; the model is full from 60 min on | 87% | 93% | 44% |
| as it was: 605,000 teach, by districts of 3 km | 11.9% | 9% | 60% |
| 880,000 | 15.1% | 11% | 51% |
| 1.1M | 17.5% | 13% | 45% |
| 1.3M | 20.8% | 16% | 38% |
| 2.2M | 24.4% | 19% | 26% |
| 2.2M, and no new origin once the model is three eighths full | 24.8% | 20% | 27% |
| 2.2M, and nothing once it is three quarters full | 13.5% | 2% | 83% |
| 2.2M, drawn by trip | 22.9% | 6% | 26% |
| 880,000, by districts of 12 km | 11.6% | 9% | 70% |
| **1.1M, by districts of 12 km** | **15.2%** | 12% | **69%** |
| all, with four times the memory | 92% | 92% | 60% |

Thin knowledge makes false alerts. A full model forgets the rare roads *everywhere*, so it stays young for good. Small districts do the same at their edges, where a few
trips from next door are all the company. Drawing by trip is thin everywhere, and finds few detours.

The bold row was built. On seeds that it was not chosen by:

| | scorable at 30 and 180 min | odd trips found | alerts that are true |
|---|---|---|---|
| 8M, before | 3.4, 21.3% | 10.3% | 64% |
| 8M, after | 5.0, 18.7% | 12.9% | 70% |
| 16M, before | 0.5, 5.0% | 2.0% | 74% |
| 16M, after | 2.8, 10.2% | 7.3% | 73% |

**The price.** From 4.4M vehicles on, more record than did: 1.8 times as many at 8M, and 3.6 times at 16M. Learning and trails grow with them, to half of what a fleet of 2.2M has.
The model reaches its bound in about three hours, where it took a few turns of six. A fleet of up to 2.2M is not affected. One between that and 4.4M gets the larger districts, which was not measured.
The coordinator's work on journeys does not grow from 2M to 8M, but it still merges all votes and events.

## Changing the bound

It is one more setting in the charter's list of changes. The knowledge for slice S has the bound of S: a copy learns the lesson of S − 1, and then fits itself. A change from S is refused once S − 1 is settled, so all copies agree.
A node without the control log gets each lesson with the bound that follows it, from the copy that teaches it. Its own charter may be stale, and making it fetch the whole model, as a first choice of the bound does, would hold up a slice.
The quota now reads the knowledge's settings, since a shard's trips keep those that they were made with.

## Guarded vehicles

Who is guarded follows from records that only the coordinator reads, at no fixed slice. So it becomes a route input, which has a slice and which `verify` reads.
It is a lease of 24 hours and not a pair of on and off, so a new coordinator needs no memory of what the last one said. A fleet of under 98,000 is told nothing: all its trips teach, and its exports stay as they were.
A guarded journey comes first in a lesson's order, so the cut keeps it. A full model forgets a guarded vehicle's rare roads as it does any.

## Forgetting by area

A full model forgot the rare roads everywhere, and so [raised false alerts](bugs/N720-full-route-model-raises-false-alerts.md). Now it gives up whole districts.
`evaluate generated`, 25,000 vehicles of `continent` traffic in 137 km (2M at an eightieth), seed 31, 2% of trips odd, trips from 90 to 180 minutes, one run each:

| bound, scaled up | forgets | scorable at 180 min | odd trips found | usual trips flagged | alerts that are true |
|---|---|---|---|---|---|
| 5 GiB | nothing | 99.6% | 94% | 0.43% | 76% |
| 1 GiB | rare roads | 98% | 91% | 0.63% | 68% |
| 1 GiB | **districts** | 81% | 88% | 0.43% | 75% |
| 320 MiB | rare roads | 58% | 55% | 13.8% | 5% |
| 320 MiB | **districts** | 19% | 32% | 0.14% | 78% |

A large fleet fills the model through its turns. With 50,000 vehicles in 194 km (8M at a 160th), seed 33, and the trips from five to nine hours:

| bound, scaled up | forgets | scorable at nine hours | odd trips found | usual trips flagged | alerts that are true |
|---|---|---|---|---|---|
| ample, with the same quota | nothing | 50% | 36% | 0.30% | 60% |
| 960 MiB | rare roads | 36% | 27% | 1.97% | 16% |
| 960 MiB | **districts** | 16% | 21% | 0.17% | 65% |

So the false alerts that remain are not from forgetting. Most are on roads that trips had driven before, unrecorded. The share that can be scored falls slowly while the model is full, since the kept districts go on growing.

The price is coverage: a model that is far too small finds fewer odd trips. Before, it found them among twenty times as many false alerts.

- **The order is by trips for each byte, and not by a hash.** A fixed order would drop a small fleet's only depot as readily as a field.
- **Dropping the tiles is not enough.** A usual road that leads into a dropped district would be a detour at its edge, for every trip. So the model remembers what it gave up, and a verdict there is empty.
  For the same reason a district that is learned again stays unjudged for its first days. Days count only if the model learned on them, so an idle cluster does not end that time.
- **Trips from a district that was given up are still recorded,** so that the kept districts know all who drive in them.
- **Not done:** the quota still gives turns to districts that were given up, which wastes those turns.
- A lesson names its rules, and those of 0.6.1 still thin the model out, since copies replay them from different checkpoints. The first new lesson changes that.

## The aim's table, as it stands

`evaluate cost --scale 80 --route-memory-mib 13 --preset continent --seed 32`, with 25,000 vehicles in 137 km and 100,000 in 274 km. Sizes are scaled back up. Machines do not enter any of it, so 8M on twelve nodes is 8M on three.
The last two rows are from `evaluate generated` with seed 31, for the trips from 90 to 180 minutes. Each is one run.

| | 2M | 8M | aim for 8M |
|---|---|---|---|
| trips that can be scored at 30 min | 45% | 8% | 41%: **missed** |
| at 60 min | 90% | 20% | |
| the model on every node at 30 min | 293 MB | 197 MB | no more: met |
| the lesson that the coordinator merges and stores, from 20 to 30 min | 1.8 MB a slice | 1.4 MB | does not grow: met here |
| from 50 to 60 min | 2.2 MB | 2.4 MB | a tenth more: votes grow with the fleet |
| odd trips found | 88% | 17% | no worse: **missed**, by coverage |
| alerts that are true | 75% | 67% | |

**The bottleneck** is that every node holds the one model, so only 1.1M of 8M vehicles may teach it. It is not CPU: with four times the memory on every node, 8M score as 2M do.

## The next step

**Models by origin** were weighed again, and not begun. They need an exchange between sources before the close and again after it, states of trips in logs of their own with a hand-over at each departure and arrival,
and a rerun of both after a failover. None of these parts is of use alone, and all lie on the path from the close to the alerts.

Deal squares of about 47 km to *route shards*, by load and not by a hash. Each has its own log, its model and the states of the trips that began in its squares. A look reads only its origin's model, so no tile is ever fetched.
The first table shows that this loses almost nothing. A source sends each travelling vehicle's sighting, and its latest fixes, to the owner of its origin.
Parked vehicles can stay with their shards, and hand a trip over when it starts. Road conditions are small and can stay shared. A model of 0.6.1 has no origins but those of its `START` postings, whose flows can deal it.
Since the squares decide the events, the reference must know them: deal fixed squares, give each its own model, and move whole squares.

Three things that it needs are there. A square is four by four districts, and a model can give districts up and judge nobody in them. A model's `Coverage` says, in four to six bytes a tile, where it knows nothing,
so a source need send no sighting from there. And a plain move is three bytes, which bounds the exchange from below.
