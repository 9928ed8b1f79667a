# What detection costs under the new rule

This describes [a build after 0.4.0 that never landed](experiments/after-0.4.0.patch), so "kept" means kept in that build.

**Problem.** [The first runs of 0.4.0](capacity-0.4.0.md) left two findings. Under a duration of less than 80 s, one reducer decided every group, and alerts took up to 16 s at 20M.
And at 8M on three small machines, the new rule took the median wait from 1.2 s to 4.6 s, with the processors apparently half idle.

All machines below had 2 cores and 8 GiB, with TLS, CSV bodies and the `peak` preset. Each row is one run. The rows of a table used the same machines, in turn, unless it says otherwise.

## Groups that linger

A lingering group's members may lie in several blocks, and must meet the new groups that they are in.

| option | verdict |
|---|---|
| route blocks by their oldest label | What we had. Under a short duration, the members share no label that is still remembered. |
| send only the blocks with lingering members to one reducer | Not built. It is less work, but it still grows with the fleet on one node. |
| have the coordinator join blocks and groups before the close | Not built, for the same reason. |
| **find the ties in the first round, and decide them in the second** | Built. |

The first round goes by digest. A reducer names each block in which a lingering vehicle may be in a new group, with the tags of those vehicles. Every source joins these ties
into components in the same way, and sends each component to one reducer. A lingering vehicle without a label ties nothing, and is left out of the first round.
This also removed what a shard had to remember of its earlier lingering and lag.

| 20M on thirty machines, `--duration-ms 60000` | wait: median, slowest | acknowledgement p99 |
|---|---|---|
| before, on other machines, with one of them slow | 4.4 s, 13.8 s; the first groups 16 s | 18 s |
| after, over 11 slices that include the first groups | 0.80 s, 4.2 s | 0.31 s |

The slowest slice had 482,000 events in 170 MiB. Once the groups had settled, waits were 0.60 to 0.95 s.

**What failed.** Our first form always ran the second round. The simulation's machine with 900 ms of jitter then once took 3.1 s, against a limit of 3. We suspected the extra round, which is again skipped when nothing needs it.

## The two switches

**The one at 4,096 pairs of shard and cell is gone**, since lingering now needs the second round at any size. It had never been measured. At 3,600 pairs the round takes 45 to 125 ms, but it has not run above the limit on separate machines.

**The one at 24 shards stays.** Event partitions are a loss for a small cluster. Folders of earlier releases have none, so the code without them would stay anyway.

| 2M on three machines, `--duration-ms 60000` | wait: median, slowest | acknowledgement p99 | points/s a core |
|---|---|---|---|
| `--shards 23`, no event partitions | 0.25 s, 0.30 s | 50 ms | 225,000 |
| `--shards 24`, two | 0.31 s, 0.40 s | 56 ms | 209,000 |

A large cluster needs them. Without, publishing took 60 to 80 ms for 41,000 events, and 310 to 540 ms for 80,000 to 170,000, on three busy machines. With five of them, thirty machines stored and published 102,000 in under 30 ms.

## The processors were not idle

We had read the process's 1.1 of 2 cores as half idle, and blamed the order of a slice's steps. A profile of the whole machine shows that it was nearly full. The rest goes to the network's tunnel and the kernel's workers.

| % of one machine | 8M on three, `f244cfc` | 8M on three, the last build, after 20 minutes | 20M on thirty, the last build |
|---|---|---|---|
| idle | 11 | 4 | 63 |
| the tunnel, and the kernel's own threads | 19 | 20 | 15 |
| the kernel, in our threads | 14 | 16 | 6 |
| HTTP, TLS, parsing, calls, logs, allocator | 16 | 15 | 7 |
| storing fixes | 15 | 13 | 3 |
| encoding and merging the archive | 6 | 10 | 1 |
| routes | 2 | 6 | 1 |
| detection | 11 | 9 | 2 |
| other work on the compute threads | 6 | 9 | 2 |

The rows go by function names, so inlined parts of detection and routes count as other work. The second judgement was about 4% of the first column, by our estimate from its functions.
So no schedule can gain much at 8M, and no saving in detection can double the fleet.

## What we changed

| change | what it gave |
|---|---|
| A source keeps its segments for two closes, and redoes only the vehicles whose later fixes can bear on them. | In `scan`, the second judgement fell from 1.50 to 1.21 times the first one's clustering. Working out whole shards' segments fell from 3.5 to 2.1% of a machine, and single vehicles' rose by 0.1. It costs 48 bytes a vehicle, on one copy. |
| The pauses before the commit and the advance come only out of the time before the sources start on the next slice. | Not measured by itself. They used to run into that start. |
| A follower gathers fixes again from the seal on. It used to wait for the advance, so at 8M it stored them one by one for 9 s in 10. | No gain that we could see: storing took 10% before and after. We had expected 4 points. A fifth of the backlog's time was waiting for its buckets, which are now fetched ahead. |
| A prospect's outlook is worked out only if its set could be warned of. | Prospects had been two fifths of nominating in `scan`. The wait at 20M did not change. |

| 8M on three machines | wait: median, slowest | acknowledgement p99 | points/s a core | MiB a node |
|---|---|---|---|---|
| `f244cfc` | 1.54 s, 3.7 s | 0.57 s | 306,000 | 4,840 to 4,920 |
| with the first three changes | 1.38 s, 3.2 s | 0.56 s | 319,000 | 5,110 to 5,130 |

That is 4% less CPU for 5% more memory, and within the drift of these machines. They did not show the 4.6 s of the earlier set.

**Not built.** The clustering is still done whole. Late fixes are spread evenly and 62% of the fleet stands in clusters, so we expect few clusters to be untouched.
The second judgement, the commit and the advance still come before the next slice's segments. To overlap them, a shard and a node's mailbox would have to hold two slices at once, and that would gain at most the idle row above.

## The largest fleet on three machines

Each run was to last 30 minutes, of which the first 290 s are not measured. After about 22 minutes, one node was killed for 50 s. The runs were on four sets of machines, of which 6M and 10M shared one.
*The last build* is `540789d` with the commits `a834059` to `f56c4b2`, and a change to the allocator that was not kept.

| vehicles | wait: median, slowest | acknowledgement p99 | longest stall | sent in time, but `late` | points/s a core | MiB a node | held |
|---|---|---|---|---|---|---|---|
| 5M | 1.1 s, 5.1 s | 0.42 s | 1.9 s | 140 of 949 million | 222,000 | 3,600 to 3,900 | yes |
| 6M | 0.84 s, 4.5 s | 0.33 s | 1.2 s | 60 of 1,138 million | 265,000 | 4,200 to 4,650 | yes |
| 7M | 2.5 s, **14.5 s** | 40 s | 7.0 s | 0.76%, and 61 million given up | 254,000 | 4,900 to 5,000 | no |
| 8M | 6.0 s, **12.7 s** | 26 s | 6.8 s | 0.67%, and 60 million given up | 289,000 | 5,450 to 5,600 | no |
| 10M, stopped after 8 minutes | 12.7 s at most | | | 8.9 million, and 152 million given up | | 5,700 | no |

**Three machines hold 6M, against an aim of 16M.** `verify --no-routes` passed on nine slices of the 5M, 6M and 7M runs, around the node's return.
No planted convoy was missed. At 6M and at 7M, one was reported twice. At 6M it had joined a stationary group for 140 s; we did not compare those slices with the reference.

Short runs mislead. With an earlier build, 7M held for eight minutes through the same kill, with waits of 2.3 s at most. At 8M, waits rose from 1.2 s to 6 s after about 11 minutes, long before the kill.
By then routes and the merging of history had begun to cost, as the profile shows, and the hosts were taking 7 to 11% of the processors' time.

**The promise of 10 s broke at 7M and above,** although those fleets are under the limit of 2.5 million vehicles a core. We did not find out how much of that was the hosts' doing.

16M would need the whole of a point's cost to fall to about a third, the tunnel's share included, and a vehicle's memory to half.

## Twenty million on thirty machines

| build | wait: median, slowest | acknowledgements: median, p99 | points/s a core |
|---|---|---|---|
| 0.3.0, with its rule | 0.59 s, 0.86 s | 72 ms, 317 ms | 147,000 |
| lingering spread over the reducers | 0.66 s, 0.71 s | 42 ms, 142 ms | 180,000 |
| and the four changes, with no longer batch interval near a close | 0.67 s, 0.83 s | 46 ms, 154 ms | 184,000 |
| the last build | 0.65 s, 0.92 s | 48 ms, 226 ms | 200,000 |
| the aim | 0.35 s | p99 100 ms | |

Each run measured 8 to 10 slices, and reported every planted convoy once. For the last, `verify --no-routes` passed on four slices, with 406,739 events. We did not find out why its p99 is higher.

**Both aims for time are missed.** 0.3.0 misses its own 0.35 s on these machines too. CPU a point is 11% above that of three machines at the same load each (225,000, above), so that aim is met, as far as different machines and builds can tell.

The machines are idle for two thirds of the time, and the wait is a chain of rounds, each as slow as the slowest of thirty. The medians of the last run, in ms:

| seal and amend | cluster | label | nominate | reduce | recall and resume | report, store, publish | to the client, 24.5 MiB |
|---|---|---|---|---|---|---|---|
| 54 | 78 | 46 | 114 | 42 | 75 | 25 | 205 |

Two slices that closed after the load had stopped still took 280 ms to publish. So ingest is not the cause, and 0.35 s needs fewer rounds and a smaller feed.
We had guessed that the acknowledgements' tail came from the 75 ms batch interval near a close. With 30 ms it was no shorter.

## `scan`

The method is that of 0.3.0, on a 32-core AMD EPYC with no other work. The builds ran in turn, and gave the same bytes. The peer ran after each, six times in all.

| seconds | `f244cfc` | `17b440d` | that, for 10 s of traffic | the peer: median, range | peer over `scan` |
|---|---|---|---|---|---|
| one thread | 53.1, 50.0, 49.4 | 51.2, 49.2, 46.9 | 1.89 | 3.68; 3.53 to 3.99 | **1.95** |
| eight | 10.1, 9.2, 8.2 | 9.1, 8.6, 8.8 | 0.34 | 0.75; 0.69 to 0.83 | 2.2 |

One thread just misses the goal of 2, and the gain is within the noise. `scan` now clusters every slice twice, and the peer once. On a shared virtual machine, the same ratio ranged from 1.4 to 3.2.
