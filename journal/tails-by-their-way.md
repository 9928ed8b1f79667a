# Telling a tail by the way that it drives

Release 0.6.0 gave a turn to whoever was within 600 m behind a turning truck. Its corpus had few vehicles in towns, and a tester's dense town broke it ([N69](bugs/N69-tails-on-other-streets.md), [N70](bugs/N70-stranger-hides-tail.md)).

| option | verdict |
|---|---|
| The shards judge each turn. | A late follower has not reported the turn by then, and the view has two fixes of a slow tracker. Not built. |
| A truck's row keeps its trail, and suspects are followed along it. | Each row in a town would change in every slice. Not built. |
| The shards name suspects. After three sightings, the archive gives both tracks. | Chosen (`guard/tail.rs`, `guard/same_way.rs`). |

`triage/tests/guard/towns.rs` has towns with blocks of 80, 120 and 200 m, red lights, and 100 moving vehicles in a square kilometre. Trackers report every 1 to 30 s.
In each, 100 trucks have a tail of eight turns, and 100 a car that shares one to three. Each town is played prompt, and up to 45 s late.

The rule was tuned on towns 0 to 2 and on the corpus's seed 0. These seeds were run once, after the last change:

| | before | after |
|---|---|---|
| `TOWN_SEEDS=30..39`, prompt and late: tails named, of 900 | 207, 198 | 890, 873 |
| fellow travellers, of 900 | 32, 29 | 1, 2 |
| strangers named, for 1,800 trucks in 20 minutes | 2,506, 2,184 | 4, 7 |
| the corpus with 1,500 vehicles, seeds 31 to 33: tails, of 910 | 841 | 853 |
| innocents, of 1,815 | 31 | 20 |
| `a_day_of_honest_trips`, 1,000 vehicles, 12 hours, seeds 31 to 33: tails | 1, 1, 0 | 1, 2, 2 |

The worst town had 91 of 100 tails, with blocks of 80 m and late fixes. The last row is worse than before, as it is with seed 0 (2 and 3).

With the fixes of [N187](bugs/N187-wild-fix-hides-a-tail.md) and [N188](bugs/N188-noise-is-a-turn.md), the same seeds were run once more. The towns give 888 and 872 tails, 0 and 2 fellow travellers, and 10 and 18 strangers, which is worse.
All those strangers are in towns with blocks of 80 m, the worst of which has 90 tails. The corpus gives 854 tails and 17 innocents. The honest trips were not run again with these seeds.

## What each step gave

| step | result on the tuning seeds |
|---|---|
| A fix near either end of the other's track is never off its way (dropped). | 158 strangers in three towns, and 2 without it. |
| The turns of whichever track shows more. | A follower that shunts while the truck calls gained ten. Leaving out such stretches took the corpus's innocents from 26 to 6 of 431. |
| Turns must be 200 m apart (dropped). | 93 tails of 100 with the smallest blocks, against 99. |
| Four sightings before a comparison (dropped). | Half the reading, but 91 of those tails. |
| A companion is one that was parked where it began to follow (dropped). | 183 of 216 tails, against 196. |
| It must also have been parked where this trip began. | 303 of 328, against 299. |
| Suspects must head along the truck's path, and a comparison begins three minutes before the first sighting, not five. | About 16 vehicle-hours are read in a slice, against 40. |

That reading is for 200 trucks in such a town. A slice reads at most 128 hours, the likeliest tails first. With a limit of 2 hours, which stands for 13,000 such trucks, two thirds of the tails were still named.
The CPU that this costs a cluster has not been measured.
