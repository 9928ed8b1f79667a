# A thousand machines

[Earlier runs](scaling-again.md#a-thousand-nodes) crowded 1,000 nodes onto 30 machines, which could not carry
20M vehicles. This one had 997 machines of one core and three of eight, for twenty minutes. The large ones also
sent the load. The code was d6b1d13, with the default 200 shards, and `--duration-ms 60000` so that groups came sooner.
We founded the cluster four times, and one of the four worked.

| try | seeds | change | result |
|---|---|---|---|
| 1 | one core | all nodes started at once | no cluster after 90 s. The seeds were at 94 to 100% CPU and could not hear each other, and the kernel reported a SYN flood |
| 2 | one core | started over 35 s; `--silence-ms 2000` | founded, but the control log went through 40 terms in a minute, and the coordinator heard from a quarter of the nodes |
| 3 | eight cores, with `--cores 2` | started over 17 s; `--silence-ms 2000` | **worked**: all 1,000 ready, and both loads held |
| 4 | one core | the two fixes below; all at once, and no options | no flood, and the seeds founded a cluster. But one had no idle time, and the control log had no leader after two minutes |

## Two faults of ours

- Each node probed a peer that was down with a new connection every 100 ms. From 1,000 nodes that is up to
  10,000 connections a second. Probes are now 2 ms apart for each founding node.
- `--silence-ms` set when calls fail, but elections kept their own 300 ms. So in the second try it did nothing for the
  coordinator's seat. Elections now follow it, and its default grows by 1 ms for each founding node above 300.

We expected those two to make one-core seeds work, and they did not. On the saturated seed, convoy had 19% of the core. The virtual
machine's own processes, with its network tunnel, had over 45%, and the host took a third away. While the control log has no leader,
every node also tries its three copies in turn, about twice a second each. We infer that this load keeps a small seed from ever
catching up. Slowing those calls, or passing heartbeats through the annexes' nodes, would cut it; neither was built. The
third try was not repeated with the two fixes.

## What the third try showed

[Performance](performance-0.5.0.md#a-thousand-machines) has the figures. Stages of a healthy slice, in ms:

| vehicles | cells | scatter | cluster | label | nominate | reduce | recall and resume | store | at the coordinator | at the client |
|---|---|---|---|---|---|---|---|---|---|---|
| none | 4 | 115 | 3 | 60 | 85 | 5 | | 15 | 290 | |
| 2M | 4 | 154 | 70 | 74 | 106 | 59 | 97 | 23 | 590 | 612 |
| 20M | 50 | 253 | 301 | 109 | 223 | 259 | | 78 | 1,232 | 1,981 |

No node was busy: the mean was under 0.1 cores. An empty slice took 290 ms, because the coordinator sent 200 tasks in
each of two stages, and each carried the whole layout. At 20M the largest single part of the wait was delivery: one
one-core node fetched 118,000 events from 16 annexes, and rendered 27 MiB.

The 20M load followed the 2M on the same cluster, under the same vehicle names. While the new fleet replaced the old one, two slices
needed a second or third attempt, and the slowest took 4.8 s at the coordinator.
