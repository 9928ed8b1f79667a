# Guarding one load

A model tried release 0.5.0 as a security service would. Nine of its thirteen staged thefts of watched trucks raised nothing, and finding a tail took an export of the whole fleet.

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

100 of 3,000 generated vehicles were watched for 24 hours, with no plan and no zone (`a_day_of_honest_trips`, one run):

| | alerts |
|---|---|
| stops within 300 m of a trip's end, which a zone there would excuse | 447 |
| other stops; dark, frozen or leaping trackers | 0 |
| tails | 59 |

The aim was next to none, so this is a miss, and that measurement fails its own bound of 10. Learning places from guarded vehicles' stops was not tried.

## Alarms

Shards keep no list of alarms. The open file already holds such rows apart, and a filed block says whether it has any, so ingest has no new work.
An alarm counts in the slice that closes next after it arrives, whatever its time. That takes up to 10 s. A path around triage would save those, and would need its own rules for mutes and for sending once.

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
The generator sends many trucks from one depot to one customer. Two that leave together give the fixes of a truck and its tail, which is the likely cause of the 59 above. They were not traced.

## Who was near

Each shard decodes its files of that time, keeps the fixes within 2 km beyond the radius, and then follows those vehicles second by second. No index by place was built, so none has been compared.
Three searches of 13.8M fixes (six minutes of 300,000 vehicles) on a 2-core node took 1.1, 1.1 and 1.6 s, and 1.2 to 1.5 s of CPU with the node's other work.
At that rate, eight hours of 250,000 points a second take about 650 s of CPU, or 110 s if six cores share it perfectly. The aim was a minute.

## What guarding costs

Two lone nodes took the same 300,000 vehicles side by side, on a crowded machine. In two minutes, the one with one watched vehicle used 27.3 s of CPU, and the one with 15,003 used 30.5 s.
That is 12% more, in one run, where the aim for that share of the fleet was under 5%. It includes the watch for silences, which 0.5.0 had too. `verify --triage` matched all 760 events.
In the profile, comparing IDs in ordered maps (about 5%) and the pass over all vehicles (3.5%) are the places to begin.

## Alarms that do not arrive (K39)

`send` and the bridges check rows themselves, and send only valid ones. So an alarm on an invalid position is refused with it, and never reaches the node that would store it. The sender needs a way to pass on such a row.
