# Guarding one load

A model tried release 0.5.0 as a security service would. Nine of its thirteen staged thefts of watched trucks raised nothing, and finding a tail took an export of the whole fleet.

[Judging every fix](judging-every-fix.md), [tails by their way](tails-by-their-way.md) and [W5](bugs/W5-vans-hide-a-stop.md) tell how the rules have changed since.

## Where the rules run

| option | verdict |
|---|---|
| In the shards, as fixes are applied. | Every shard would need the plans, tags and zones at a known place in its log, and the write path would pay. Not built. |
| In [triage](triage-as-a-function.md), which already reads the watched vehicles' tracks after each close. | Chosen. Publishing never waits for it, and failover, `scan` and `verify` come with it. |

A vehicle's row must not change while it drives as it should, or 100,000 of them would put megabytes into the control log in every slice. So the rules work from each slice's own evidence, and remember only a stand, a faltering tracker, a leap or a follower.

A breach is stored like a silence, with its words as one of its reasons. An assessment could gain no field, since 0.5.0's entries have others after it. So boards, search and webhooks needed only a few lines.

## Stops and dark trackers without a plan

A truck that is forced to stop and is jammed sends what one sends that parks and is switched off. Only the place differs, so the defaults hold in lonely places.
Two older tests had a watched truck that parks in a field and raises nothing. One now has a yard and brakes gently, and the other scores only gatherings and silences.

At first 100 of 3,000 generated vehicles, watched for a day with no plan and no zone, raised 447 stops and 59 tails (K40). Every stop was at a customer.
Usual places are learned from standing groups, and most customers never hold five vehicles at once.

| way to learn customers | verdict |
|---|---|
| From the guarded vehicles' own stops. | Each first visit is an alert, and a thief's place is learned too. Not built. |
| Count who comes and goes during the 15 minutes. | Six vehicles on a long haul give about one. Not built. |
| Search the archive when a stop is due. | It decodes the whole fleet for each stop. Not built. |
| Ask the route model. | It cannot answer for a past slice, so a failover would change alerts. |
| Sample the whole fleet's stops. | Chosen (`guard/calls.rs`). |

Each minute the shards name the standing vehicles among a fifth of the fleet, or among 20,000 if that is fewer. One slice's evidence cannot tell a call from a light, so each is looked up again five minutes later.
Three callers besides the truck make a place known: a tail and a van are only two.

| `CORPUS_VEHICLES=3000`, `a_day_of_honest_trips` | before | seed 0 | 21 | 22 | 23 |
|---|---|---|---|---|---|
| stops | 447 | 4 | 1 | 7 | 6 |
| tails | 59 | 3 | 1 | 0 | 0 |

Seeds 21 to 23 were run only after the last change. With seed 0 and 1,000 watched for four hours, all 35 stops came in the first 85 minutes, before the places were learned.
A fleet of two million is sampled twenty times more slowly, which was not measured. A full standstill of five minutes teaches a piece of road.

## Alarms

Shards keep no list of alarms. The open file already holds such rows apart, and a filed block says whether it has any, so ingest has no new work.
An alarm counts in the slice that closes next after it arrives, whatever its time. That took up to 10 s.

| way to be sooner | verdict |
|---|---|
| The gateway raises it. | It knows neither the slice of arrival, which is in the ID, nor whether an alert is open. |
| The coordinator polls the shards. | Every cluster pays all the time, and more with each shard. |
| The gateway names the vehicle, and the coordinator reads its alarms and asks the machine what it will raise. | Chosen (`read/bell.rs`, `triage/urgent.rs`). |

Nothing of this need succeed, since the slice raises the alert anyway. A webhook remembers what it was told, and so sends it once.
What is foreseen must come true, or a board would show an alert that never ends. So an alarm counts if the vehicle was guarded at either close.
Twelve alarms on three idle nodes reached the webhook in 0.06 to 0.16 s, and the board, which reads once a second, in 0.1 to 1.04 s. That run also showed that such an alert could not be opened or acknowledged before its slice.

A row without a usable position has no stored form. A made-up place would have leaked into exports and replays. So the gateway sends the alarm on with the vehicle's last saved fix.
The price is that the same alarm with the same last fix is no news, even after the first alert has ended.

## Tails

Who is behind is asked only at a turn, so a motorway costs nothing and proves nothing. The shards answer with IDs, since tracks of all neighbours would be millions of fixes in a city.
Followers were put on the paths of 1,500 generated vehicles. These are seed 0's 328 tails of trucks that made eight turns or more, and its 652 innocents.

| a turn is | turns needed | tails found | innocents raised |
|---|---|---|---|
| 45 degrees between legs of 20 s | 3 | 309 | 107 |
| | 4 | 306 | 57 |
| | 5 | 273 | 15 |
| | 6 | 213 | 8 |
| 45 degrees between legs of 70 m | 5 | 242 | 12 |
| 45 degrees, 130 m | 5 | 281 | 11 |
| 32 degrees, 70 m | 5 | 277 | 13 |
| **32 degrees, 130 m** | **5** | **294** | **12** |
| | 6 | 257 | 8 |

Seeds 11 to 13, run only afterwards, gave 774 of 879 (88%, against an aim of 90%) and 18 of 1,752. Eight turns is our reading of "several": with six, the first rule found 68% at five turns.

The generator sends many trucks from one depot to one customer, and two that leave together give the fixes of a truck and its tail. So before a tail is raised, the archive is asked where the follower was when the truck set off.
One that was parked beside it in a known place is a companion. That is hard on this corpus, where about half the tails start in the truck's own bay. Each row builds on an earlier one, with seed 0:

| rule | tails found, of 328 | innocents, of 652 | honest tails |
|---|---|---|---|
| as above | 294 | 12 | 59 in 100 days |
| parked for 2 minutes within 300 m: never a tail, nor part of a column | 185 | 97 | 1 |
| within 200 m, and part of a column | 230 | 7 | 5 in 167 |
| parked for 4 minutes | 267 | 7 | |
| for 5 minutes, and waiting through a call counts as a turn | 288 | 11 | 13 in 167 |
| waiting counts as two turns (dropped) | 298 | 30 | |
| 170 m; turns sought twice a slice, from 30 degrees; a column needs four turns | 298 | 21 | about 11 in 167 |
| a companion is raised after 12 turns in all (dropped) | 300 | 18 | 12 in 100, in a fleet of 300 |
| **after 10 turns of one trip; one that was over 1 km off has not waited** | **298** | **19** | **0 in that fleet, and 3 in 3,000** |

Of the 12, eight were colleagues whose turns added up over several trips, and four had met the truck again by chance after its call.
Seeds 21 to 23 give 786 of 855 (92%; 90.3% at worst) and 29 of 1,701.
The corpus's tails keep shifting their distance while the truck calls, which flatters the five minutes: a real one that parks within 170 m, in a known place, needs ten turns.

## Who was near

Each shard decodes its files of that time, keeps the fixes within 2 km beyond the radius, and then follows those vehicles second by second.
Three searches of 13.8M fixes (six minutes of 300,000 vehicles) on a 2-core node took 1.1, 1.1 and 1.6 s, and 1.2 to 1.5 s of CPU with the node's other work.
At that rate, eight hours of 250,000 points a second take about 650 s of CPU, or 110 s if six cores share it perfectly. The aim was a minute.

An index was [measured apart](experiments/index-by-place.rs), on a minute of one of 12 shards of two million vehicles (153 blocks, 6.8 bytes a fix; best of nine). The plain scan took 47 ns a fix there, without reading or checksums.
Blocks are in the order of IDs, so each gets a Bloom filter of its cells:

| cells; how far from the place a fix may matter | blocks read | bytes a fix | ns a fix, on each copy |
|---|---|---|---|
| 2.9 km; 2.1 km | 39% | 0.30 | 5.0 |
| 1.5 km; 2.1 km | 34% | 0.33 | 5.4 |
| 730 m; 500 m | 7% | 0.40 | 6.0 |
| 360 m; 100 m | 2% | 0.52 | 10.1 |

Only the first two find all that the scan finds. They would take eight hours to about 40 s, for 5% more disk and a new form of file. The others need the legs between fixes in the filter. None is built yet.

A vehicle's fixes can lie on several shards, since ranges move and late fixes stay with the first. Adding up each shard's contacts lost the legs between them.
Shards now also name who was roughly near, and a vehicle that two name is followed by the gateway. That needs no knowledge of the moves.

## The stories on a cluster

[`thefts-on-a-cluster.py`](experiments/thefts-on-a-cluster.py) stages the thirteen, two more alarms, two honest trips and eight bad plans on three nodes, and kills the coordinator. All raise what they should, and `verify --triage` agrees.
At first its three detours shared one road, 20 s apart, and only the leader raised a route alert. The other two raised pace alerts and stops.

## What guarding costs

Two lone nodes took the same 300,000 vehicles side by side, on a crowded machine. In two minutes, the one with one watched vehicle used 27.3 s of CPU, and the one with 15,003 used 30.5 s.
That is 12% more, in one run, where the aim for that share of the fleet was under 5%. It includes the watch for silences, which 0.5.0 had too. `verify --triage` matched all 760 events.
In a profile, comparing IDs in ordered maps was over a fifth of the difference. The machine now walks its sorted maps side by side, and seeks no turn in a track that stands.
Four lone nodes then took 100,000 vehicles side by side, with one or 5,000 watched. Before, guarding cost 9.3, 8.7 and 10.6%; after, 6.6, 6.0 and 6.9%. The machine was crowded, and a point cost 9 µs in all.
A run with three times the vehicles showed 2%, but only because both nodes were saturated and triage had fallen back to the archive.

## Next steps

- `read/evidence.rs` still builds each shard's sets one ID at a time, and merges the answers in pairs. Each fix is in the evidence of about ten slices.
- Even with one watched vehicle, decoding the archive took 19% of a young node's CPU. The first day's approaches are the likely cause.
- Tenants' webhooks get alarms only with their slice.
