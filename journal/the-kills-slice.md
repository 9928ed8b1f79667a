# The kill's slice, and the slices after it

**The problem.** When the coordinator died in a carrier's backlog, that slice's alerts took 1.7 to 2.8 s at 8M vehicles, against a goal of 1 s. At 12M the later slices grew to 15 s, and [nobody knew why](half-the-cost.md#how-to-read-it).

**Method.** That of [the table](where-the-time-goes.md), with `--seed 5`. Every figure is from **one run**, on a machine whose other 24 cores were overloaded by compilers. The events were checked only against the planted convoys.
The floor is that table's too: 0.15 s by bandwidth, and 0.4 s by the prototype's stages.

## What was changed

| change | what the trace had shown | its own gain at 8M |
|---|---|---|
| While every core has a pressing job, each job is bound to a core (`seats.rs`). | Both of a node's jobs shared one core in 215 of the 1,335 spans of 40 ms in which both ran, and the other core was idle for 60% of those. At 12M it was 872 of 3,570. | 1 span of 1,097 |
| Routes are looked at in the gaps between stages, as jobs that give way to those. | They began after the second round, and ended 184 ms after the chaining. | They end 270 ms *before* it. |
| A new coordinator loads triage once the alerts are out. | Triage, the groups and the feed took 610 core-ms. | 140 are left. |
| The last pass before a close begins by how long the first took, and how many fixes have come since. | It began 0.3 s before the close, and in a backlog never reached the routes. | It begins at about 0.55 s. After the close, segments take 400 core-ms for 600, and routes 650 for 970. |
| A part no longer renumbers its pieces, and fetches their labels for all sources together, from south to north. | 18 ns a point, and 120 core-ms for the labels alone | 7 ns |
| A source notes the keys that it revises, and keeps no copy of the segments that it has sent. | 5 ns a point to compare, and 32 bytes a segment | 2.4 ns, and none |
| The second judgement keeps only each segment's key and one bit. The first's pasts are freed after its second round. | Both were alive at the peak, a second after the close. | 32 and about 13 bytes a segment, by their sizes |
| A filter of bits comes before the second round's table. | 46 core-ms a slice | 41: **within the noise** |
| A shard's other follower merges its inbox before the close. | In a failover it began with a whole slice's fixes. | Not in this run, and not timed alone |
| A node just over its `memory` moves its leads between closes, and only to a steady peer. | [See below](#why-12m-fell-behind). | |
| A new coordinator takes its head start from the last layout. | It was 1 s for any fleet, where 12M on three nodes need 1.6 s. | Not timed |

The runs were not made one change at a time, so each gain is read from its own row of the profile.

| 8M vehicles | `3bd1bf76` | with the above, and cheaper counts for triage |
|---|---|---|
| the kill's slice | 1,801 ms | **1,215 ms** |
| its core-seconds; of them idle | 7.2; 0.95 | 4.9; 0.67 |
| the next two | 1,125; 857 ms | 721; 917 ms |
| healthy slices, the median | 544 ms | 483 ms |
| acknowledgements: slowest 1%, and slowest | 2.7; 5.2 s | 1.3; 1.9 s |
| largest node: healthy; with one down | 4,101; 4,346 MiB | 3,806; 4,341 MiB |
| scattering, clustering and chaining | 217 ns a point | 199 |

`8f045ca5` also has the cheaper store, routes and way in. In one run without a trace, its kill's slice took **970 ms**, and the next two 594 and 915.

Stages that were not touched also cost 4 to 27% less in the second run. So only the 14 ns of the table's rows count as a gain, and **the aim of 100 ns is missed**: what remains is flat, and mostly misses of the cache.
Binding gains most where a node is confined to a few cores of a busy machine, as here. We infer that the system's balancer then spends its tries on cores whose threads may not move. It was not timed on a quiet machine.

## Why 12M fell behind

`3bd1bf76` took 3.1 s for the kill's slice, and then 3.8, 5.2, 5.1, 17.4, 15.1 and 10.5 s. There were two causes, one after the other.

**The survivors had no core to spare.** In the 27 s after the kill's alerts they had 108 core-seconds, and were idle for 8. These were the items that no point needs:

| | core-seconds |
|---|---|
| triage's counts of the vehicles around alerts, on the runtimes' own threads | 7.2 |
| page faults, and giving memory back, from 15/16 of the limit | 6.4 |
| noting the sleepers that the outage had made | 4.5 |
| carrying the groups over a file of alerts | 3.4 |

So each slice's early work began late, and nearly all of it fell after the close: 4.7 of the routes' 5.7 core-seconds.

**Then the coordinator changed twice, and each time a published slice ran again.**

1. At 35 s it was silent for 300 ms. We did not find out why. Its heir surveyed in that moment, and ran the slice for 8 s on two cores, since the returning node was still loading.
2. At 45 s the heir passed its `memory`. That made it unfit to lead, so it handed over eight logs at once: the control log in the middle of the slice, and a shard to the node that was loading. The slice ran a third time.

Sending snapshots cost the survivors little. The returning node got no part in a slice until it had caught up, as intended.

## 12M afterwards

This build has all of the above, and also the merges in place, the quicker looks, the cheaper door and the savings of memory that were made meanwhile. So the gain is theirs too.

| 12M vehicles | `3bd1bf76` | `f9f2e976`, and giving back only the excess of memory |
|---|---|---|
| the kill's slice | 3.1 s | **1.35 s** |
| the six after it, while the third node is away and returns | 3.8 to 17.4 s | **0.9 to 1.3 s** |
| largest node at any time, of 6,553 MiB | 6,539 | 5,785 |
| timely fixes late | 43,547 | none |
| fixes given up | 32.7M | **3.6M** |

**So 12M is not shown to hold.** In the last 2 s before the kill, all three nodes were idle and got nearly no fixes. More then came at once than the sender's 512 MiB could hold. That gap also spared the kill's slice some of its backlog.

The gap began at the instant of the other followers' merge, so we suspected that. A second, shorter run watched the generator. It had a gap of 1 s before that merge and none at it, the nodes' sockets were empty,
and the generator used both of its two cores throughout the backlog. We infer that it needs more at this size. The run says nothing else: from 4 to 18 s after the kill, fsyncs on the shared disk took up to 2.7 s, one slice took 3.0 s, and 28M fixes were given up.

## Not built

| option | why |
|---|---|
| Keep the survivors' parcels after a death | It would save about 0.3 core-seconds. But the backlog changes 40% of the segments after they are sent, and six parts do not share out over four cores. |
| Share the dead node's leads evenly | By the survivors' CPU, the same election shared them evenly in one run, and not in another. The difference is 0.25 core-seconds on one node, mostly for a new leader's heads, which have since been made cheaper. |
| Replay the labels before the close | 0.12 core-seconds, or 30 ms. It would hold about 40 bytes for each vehicle through the clustering. |
| Put the pauses of `spare_time.rs` in the schedule | They are zero once a cluster is near its limit, so they delay no slice there. |
| Give upkeep the system's idle class, which would also part the jobs | Under a lasting overload, checkpoints would starve. |
| Bind each thread for good | A lone job could then not leave a core that another program has. |

## What is left

The 1 s at 8M was met in one run, by 30 ms, and no run at 12M was whole. Both need three runs on a quiet machine, with `--verify` and four cores for the generator.

1. **The dead node's shards start from nothing,** and the first stage takes half of the slice. Only standbys avoid that, and [they cost too much](alerts-first.md#figures).
2. **The chaining has four barriers,** and its cores are idle for 0.36 core-seconds, now that the routes are done before it.
3. **An attempt on one node should start again** when a second is back at once.
4. **A coordinator that changes between publishing and settling** runs the whole slice again.
