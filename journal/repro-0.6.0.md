# Earlier testers' scripts, guarded loads and the manual, before 0.6.0

A model that wrote none of the code tested a build of `2fcd4450`. Later fixes were not tested.

## Earlier testers' scripts

144 scripts ran, ten at a time on three cores, and 117 gave 0. The other 27 ran again as below, and 143 have now given 0. None showed a regression.
The six stress scripts, which need many cores, and the loose scripts that the runner does not list were left out.

| did not pass at first | why | then |
|---|---|---|
| `idle-node-cost` | It allows under 50 wake-ups a second. Three runs had 86, 116 and 59, and one of 0.5.0 had 529. | **Still fails**; see [idle-nodes](idle-nodes.md#what-is-left). |
| `detour-after-gap`, `routes-lost-since-0.3.0`, `motorway-beside-street`, `three-trucks-held-up`, `vans-silence-routes`, `example-returns-to-paused-node`, `queue-on-busy-road`, `live_false_alerts`, `prometheus_total_outage` | The tester's set-up lacked a program or a path, or had a stray variable. | Pass unchanged. |
| `long-stop-loses-open-silence`, `upgrade-actions`, `upgrade-episodes`, `upgrade-route-model` | They stood in for a wait by a step of the wall clock, which is no longer followed. | Pass with the boot clock moved too. |
| `healthy-shards-refuse-too`, `leaderless-shard-retry-storm` | They took the first three nodes for one team. | Pass with the teams from status; the second narrowly, at 1.9 times the calls where 2 fails. |
| `power-loss-waits-for-the-last` | It asked for five copies by a flag that does not exist. | Passes with `admin set copies=5`. |
| `read_error_during_move` | A cluster with one copy admits only its seeds. | Passes when grown as the manual says. It does not assert that the failed read fell in the move. |
| `tags-stop-ingest-for-good` | It did not expect the documented 409. | Passes with as many tags as are taken. |
| `lost_file_blocks_erasure` | It waited for one file and used the fourth. | Passes. |
| `hung_store_holds_up_webhooks`, `dead_store_stops_triage`, `store_latency_stops_triage`, `erase_fills_the_disks`, `crowd-sets-off-unnoticed`, `episode-reason-differs-by-node`, `up-grows-too-small` | Probably starved: they run clocks 15 to 150 times too fast, or 52 nodes. Only the first logged its lag, of 264 slices. | Each passed unchanged at its one further run, with fewer beside it. |

## Guarded loads

The stories were written from the manual, and their expected alerts are model-labelled.

| check | result |
|---|---|
| The thirteen thefts, with a fix every 3 s and every 15 s, on three nodes whose coordinator was killed three times and paused once; two runs | All 26 raise an alert. At 15 s a frozen position is raised only as a `stop`, 15 minutes on. |
| Each node's feed, `verify --triage`, `scan --tags --zones --plans`, a webhook and search | They agree. `scan` gave the same 179 events, leaving out the trucks that were tagged midway. |
| Seven honest stories with seven kinds of tracker | No alert. |
| A generated day of 100 watched among 3,000 vehicles, by `scan`; two new seeds, the second with lights and 8 m of noise | 3 alerts and 2. |
| 45 searches by `nearby` against a brute force, with a third of the fixes late and a node dead | 413 contacts, none missed or invented. One distance differed, in a last second that the brute force left out. Three searches got 404 for a vehicle with no position then. |
| 50 odd plans and searches | Each refusal names its cause. A route of two equal points is taken, and so is a zone that is both secure and forbidden. |

Found:

- Of 100 trucks with a fix every 30 s that cross a forbidden zone 1 km wide, each with a fix over 100 m inside, only 45 raise `entry`. At 5 s all do.
- A watched truck that stops alone and is joined by three reporting vans raises nothing in an hour. With fewer it raises `stop`, and with four a gathering.
- A watched truck that is cut off while driving raises a silence, where the manual's table said `dark`.

The cost of guarding, the speed of `nearby` and the browser tests were not checked.

## The manual, and files as people save them

The tutorial works as written. So do founding, growing, draining, zones, five copies, backup, restore and takeover, with TLS on loopback and without systemd or a store.
For a restore that lacks a machine, the page left out `--accept-loss` and the drain, and is mended.

Of 196 variants of files of positions, tags, zones and plans, one kind misleads in silence: an owner's name in decomposed Unicode is another owner, so a plan for that tag misses it.
Files of tags with semicolons, tabs, a further column or a line of spaces are refused, with the header or line in the message.
