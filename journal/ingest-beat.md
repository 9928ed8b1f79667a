# Batching ingest: one beat for the whole cluster

[One admission window and one batch interval](admission.md) have since replaced the queues and beats below.

## The problem

In the first full-load profile, 78% of a node's CPU was on the threads that run replication and
calls, and 18% on detection. Replication costs about 300 µs an entry a node, whatever the entry's size
([consensus](consensus.md)). Fewer entries save CPU, and every millisecond of batching is added to
each acknowledgement, whose target is a p99 of 50 ms.

## Options

| option | entries a second a shard | longest wait in queues | result |
|---|---|---|---|
| gateways every 5 ms, leaders every 10 ms, each on its own clock (`v0.1.0`) | 100 | 15 ms | 1.55 cores for the cluster, without TLS or routes; ack p50 22 ms |
| the same, leaders every 25 to 40 ms | 25 to 40 | 30 to 45 ms | not built: the queues alone would take most of the target |
| **all gateways on one 20 ms beat of the cluster's clock; a leader waits 3 ms for the wave** | about 50 | 23 ms | 1.44 cores with TLS and routes; ack p50 30 ms |

Both runs were on a shared, overloaded machine and on different commits, so they show the direction
and no more. If clocks drift apart the waves separate, and a least gap of 10 ms between entries falls
back to the first row.

## When not to wait for the beat

The beat pays only if another batch comes meanwhile. `bench` sends one large request every 20 ms to
the gateways in turn, so each of three gets one every 60 ms, and held it for 11 ms to no end.

| a batch goes at once | ack p50 | p99 | |
|---|---|---|---|
| after 100 ms without one | 29 ms | not comparable | the machine was overloaded |
| after 40 ms without one | 12 to 15 ms | 25 ms | one early request a second fell back on the beat, and those 2% were the p99 |
| after 30 ms without one | 12 ms | 20 to 22 ms | too near the 28 ms for which a gateway is idle at twice the load |
| **if the moving mean of the gaps is over 35 ms** | 19 ms | 36 ms | on small machines, where the row above gave 19 and 30 to 42 |

The first three rows are from three nodes on one large machine. The number of entries did not change. A gateway
with a steady stream of small requests still uses the beat, so its clients wait up to 20 ms more than
`bench` does. [The rest of the tail](acknowledgement-tail.md) was locks.

## A wrong guess

We expected parsing to be the cost of ingest, and planned the binary body for it. HTTP and parsing
were 2 to 4% of the profile.

## Under load

Eighteen nodes on four cores were full at 125,000 points/s, and storing fixes was 3% of that. The rest was messages. With many
gateways, batches never stop coming, so each leader made 100 entries a second.

A queue now times its own answers, and stretches its beat to 50, 100 or 200 ms while they are slow. A leader may rest for 2.5 times as long as
a commit takes, and a gateway for as long as a call. That needs no signal between nodes, and only the ways to slow machines are stretched.

We switched settings every 20 s in one run of 20M on 30 small machines. A second, small sender timed the acknowledgements. The first four
spans had the heavy slices of the warm-up, so compare their waits only with each other.

| span | setting | machines busy, mean and most | ack p50, p99 |
|---|---|---|---|
| 1, 7 | **stretched as above** | 66, 77%; 68, 77% | 52, 603 ms; 56, 305 ms |
| 2, 8 | never stretched | 72, 90%; 68, 88% | 111, 936 ms; 72, 557 ms |
| 3 | stretched, and leaders always on the 20 ms beat | 63, 78% | 72, 1,034 ms |
| 6 | never stretched, and leaders on that beat | 62, 74% | 61, 535 ms |
| 4 | leaders stretched three times as readily | 56, 70% | 179, 705 ms |
| 5 | and gateways 2.5 times as readily | 52, 61% | 122, 345 ms |

Stretching relieves the busiest machine, and that one sets every wait. More of it frees more CPU, but doubles the median. **The aim of a
50 ms p99 at this size is far off** in every row: a request waits for the slowest of 60 shards, on machines that are two thirds busy.

It has a small price on three machines at 2M. Ten such clusters switched it on and off every 20 s, for 40 s each way. At the gateways, 1.4% of
20,000 requests took over 64 ms with it, and 0.9% without. The two slowest clusters made the difference. A filter four times as slow
gave 1.0%, and is the next thing to try under overload. Against 0.2.0, on three clusters whose sender was steady, the p99 went from 61, 77 and 60 ms to
67, 87 and 71. That was in the first heavy slices of a run, and with other changes too.

One call to each leader's node, in place of one to each shard, was not built. A node leads two shards, so it would halve the gateways' calls. Spans 4 and 5
put a larger cut in those calls at 4 points of CPU, against 11 for the leaders' entries.
