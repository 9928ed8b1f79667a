# One admission window, and one call to each leader

## The problem

Ingest had seven mechanisms: a [beat](ingest-beat.md), a [hush](dataflow.md#second-a-hush), a [gate and its precedence](overload.md),
the [parsers' line](waiting-for-a-parser.md), a cap on held fixes, and a pause for exports. They had three faults.

- **Batching made fixes late.** In the simulation, a fix that reached a healthy gateway in time could be `late`. We had taken that for a fault
  of clusters with over 16 nodes, but the new test failed on three nodes too.
- **A retry storm saved almost nothing.** The gate's queue was 2 s long, so a sender with a timeout of 1 s was gone before its turn. Refused
  bodies were still read. A request whose sender hung up gave its place back while the shards were still working on it.
- **Each shard cost each gateway a task, a timer and a call.**

## What we built

**A fix with under 0.9 s left waits for no batch**, at the gateway or at the leader. We first thought of ending all batching shortly before each close.
That would send most messages just when alerts need the machines, and only the few requests with such old fixes gain by it.

**One window** covers a request from before it is read until the shards answer. It is still as wide as what was lately answered in a fixed time.
A socket that is not read gives no sign that its sender has left, and a request that is not parsed has no known close. So there are two orders:
the newest unread request is read first, and the parsed one with the nearest close is sent first. The second needs a long queue, and impatient senders need a
short one. The window therefore holds 1.5 s of work until a sender hangs up, and 0.5 s from then until it refuses nobody.

**One call goes to each leader's node** in each batch interval, from one task. The leader proposes for all its shards at once, also from one task.
A shard that the node cannot take goes on alone, so it holds up no other. Bodies of up to 512 KiB are parsed on the thread that read them.

**The interval grows smoothly with the cluster**, in place of the switch at 16 nodes. Near a close, a gateway of thirty makes at most 400 calls a second.
Under the hush it made 300, with a wait of 200 ms in place of 75. We have not measured whether that keeps all of the hush's gain.

## Figures

Each cluster had three machines of 2 cores, with TLS and CSV bodies. The two builds ran once each, side by side on different machines, whose speeds can
differ by a factor of two. *Before* already has the new replication and packed entries. The warm-ups were too short for groups to form, and the answers were not
compared with the reference. The changes were measured together, so we cannot give each its own gain.

| load | figure | before | after |
|---|---|---|---|
| 2M vehicles | calls a second from a node | 236 to 247 | 83 to 94 |
| | cores in all | 1.24 | 1.08 |
| | acknowledgements: median, p99 | 25 ms, 128 ms | 20 ms, 83 ms |
| the backlog of a carrier that was out for 60 s | sent in time, and `late` | 0.012% | 0.004% |
| | its acknowledgements: median, p99 | 2.4 s, 4.3 s | 2.4 s, **6.4 s** |
| a storm of 25 s at 8M, 930,000 points/s | saved | 15% | 99.7% |
| | back to normal after | 6.7 s | at once |
| a storm of 25 s, 1.86 million points/s | points/s saved | 112,000 | 714,000 |
| | back to normal after | 12.5 s | 11.5 s |
| a storm of 30 s at 24M, which is past the fleet's limit | points/s saved | 168,000 | 145,000 |

At 2M, CSV, JSON lines and JSON arrays each took 1.02 to 1.03 cores in all. Binary bodies took 1.23, but ran first, while the fleet was being registered.
One fix a request, at 2,900 a second over 10,000 TLS connections, took 1.15 cores, with a p99 of 39 ms.

## Resets in a burst

`burst` sometimes lost a few hundred requests to connection resets. We guessed that a refused body was left unread, but those were already drained.
The debug log showed the cause: in a run that lost 315 requests, the [client budget](client-budget.md) had dropped 320 senders as stuck. It counted all the time
until the node's next read as the client's stall, and an overloaded node is slow to read. Now it looks at the socket before it drops a client, and
**spares one whose bytes are waiting there**. More patience would only have moved the fault to a higher load.

In two runs at once on a busy shared machine, no upload was then dropped. One of them still lost 78 rows, while a node was closing idle connections to make room:
a request can cross the close. So **an idle connection that is dropped now gets a 429 in advance**, and is read for 100 ms more. We did not try
`Connection: close` on every answer of a nearly full node. It would cost trackers a handshake for each fix, and leave the connections that are idle already.

A client that really is silent in the middle of a request is still closed without an answer.

## What is left

- **The backlog's p99 is far from its aim of 2 s, and worse than before.** The cluster needs 5 s more to save the backlog than it takes to arrive, so no order
  can meet that aim. We infer that reading the newest first costs the other 2 s. [Reading the oldest first](experiments/oldest-first.patch) while nobody hangs up
  failed the test of recovery: 5 s after an overload, the queue had not drained. We did not measure it on machines.
- **A larger storm fills the network.** At 1.86 million points/s the node that we watched was idle for 30% of the time, and the sender's network tunnel used 88% of a core. The kernel takes
  the start of each unread body, 52 MB over 1,100 sockets on that node. A small TCP window until admission is the next thing to try. The polite quarter of that fleet had the
  storm's token, address and request size, and so got only 63,000 of its 465,000 points/s.
- **The memory limit knows no shares.** On a busy shared machine, the ordinary client of `overload` waited for at most 7 s. In `swamped` it waited for 46 s, and for 37 s with the
  patch above. In the first of those runs it had waited for about 2 s at most until a node came back from its power loss. In the second we saw nodes over their
  512 MiB, where they refuse everybody.
- **`bench` cannot send 20,000 single fixes a second over 10,000 connections.** With 20,000 requests allowed in flight it saved almost nothing against either build, and grew to 15 GB.
  We infer that the first handshakes made connections look silent, and that its probes and repeats then fed on themselves.

## A wrong guess

The window first went back to its long queue 5 s after the last hang-up. In the model of a storm it then lost a seventh of the capacity, by finding out again every
few seconds that the senders were impatient.
