# Senders deal rows to their leaders

## The problem

A sender gave each batch to any node, so on three nodes two thirds of all rows took a second hop: two copies, TLS both ways, the kernel twice, and a call.
[The way in](the-way-in.md) had put that at 90 ns a point.

## The design

A stream's `state` names the ranges of hashes that its node leads, and comes again within 200 ms when they change. The sender cuts each large batch into *lanes*, one for each node.
**A lane is only a preference.** Any node still takes any row, and a row is in one place at a time, with the delivery ID that its alarm got before. So a wrong map costs the hop, and nothing else.

| question | answer | why not otherwise |
|---|---|---|
| Who tells the map? | Each node, on its own stream, and only its own ranges | A map of addresses is of no use behind a balancer. A connection knows where it leads, whatever its URL. |
| A tenant's IDs are hashed with a prefix. | The node tells the prefix. | |
| The leader's connection is full, resting or dead. | Any other takes its rows, and a nearer close goes before one's own lane. | A queue for each node would need rules of its own for all that [the sender](one-sender.md) already handles. |
| Leads move while a backlog waits. | A lane is named by one hash in it, so it stays with whoever leads that. | Named by its connection, a backlog would lose its lanes at every reconnection. |
| Small batches | Under 1,300 rows a lane, they are not dealt. | A further frame costs a node about 250 µs, and a hop about 190 ns a row. |
| POST | It is not dealt. | A balancer may give each request to another node. |

Cutting a frame up as it leaves was weighed too. It needs no lanes in the queue, but in a backlog only one connection has room at a time, so the hop would return just when the cores are short.

## Figures

    scripts/bench-capacity.py cost CONVOY --pin 0 --down-s 0 --vehicles 4000000 --warm-up-s 20 --healthy-s 30 --seed 5 [--bench-flags=--any-node]

Three nodes and the generator shared three cores of a machine at a load of 30 to 110, with TLS and fsync. These are ns a point in 20 s of `perf record -e cpu-clock`.

| | before, two runs | `--any-node`, four runs | dealt, four runs, in turn with those |
|---|---|---|---|
| the HTTP threads | 265; 245 | 245; 217; 227; 211 | 273; 292; 279; 261 |
| the node's and the disk's threads | 888; 904 | 901; 805; 904; 814 | 712; 764; 700; 757 |
| of that, peers' TLS and sockets | 242; 244 | 246; 215; 243; 219 | 172; 178; 160; 167 |
| **both, the mean** | **1,151** | **1,081** | **1,010** |
| acknowledgements, typical, ms | 62; 73 | 72; 74; 76; 72 | 69; 65; 57; 60 |

The first column's build lacks other changes of the same day, so the gateway's own steps are judged by their rows, below. One pair of the four showed no gain in the sum.

**Dealing saves about 120 ns on the node's threads and gives 50 of that back,** since at this load each batch becomes three frames. We had guessed that a frame costs 50 µs. It costs 250, in wake-ups, two notices and learning its shapes anew.
At 8M vehicles there are only half as many more frames for twice the rows, so we expect a gain of about 100 there. That was not measured, nor was the brief's load, which is near the point where dealing stops paying.
**The aim of 200 ns from this and the gateway's other steps is missed: they give about 90 at 4M.**

**A third party's sender that does not deal pays about 70 ns a point more, the difference between the last two columns.** `--any-node` measures that, and `--post` does as well. [The manual](../docs/feeds.md#streaming) tells such a sender how to deal.
With more nodes it pays more, since a larger share takes the hop. A sender gains only for the nodes that it has streams to, which are three through a balancer.

In the model of `client/tests/links`, under 3% of a live load's rows are passed on, also when all leads move. **Of a backlog on a full link, 23% still are,** where 67% were: connections get unequal shares of the link,
and the quicker ones help with the nearest close. Letting each lane run ahead would save that hop, at the risk of late rows, so it was not tried.

With a backlog and the coordinator killed, 2M vehicles held and `verify` passed, in one run.

## The gateway's other steps

| change | ns a point: before | after |
|---|---|---|
| A frame that is at most half as long again as its stream's longest passes whole. It was copied from fragments, into a buffer that doubled. | 13 to 14 | 4 to 8 |
| The service borrows a batch in place of a copy, and searches for rare verdicts run on vectors. | 26 | 15 to 20 |
| Parts are sized before they are written. A dealt frame fills only a third of the shards, so each part would have grown twice. | 19 to 22 | 17 to 23: no gain, but no loss from dealing |
| A tenant's rows get their prefix without an allocation each, and only refused rows are looked up for their shard. | not timed | |
| [Reading 64 KiB from the socket, where TLS asks for 4](experiments/read-ahead.patch) | 15 to 16 | 12 to 16. **Failed,** and left out: the cost is the kernel's copy of cold bytes, not the calls. |

**Checking, hashing and dealing in the parser's pass were not built.** Rivals and dealing take 35 ns together, and most of that is the hash and the first touch of the parts' memory, which would remain.

## A single position

**It still costs about 100 µs, and the goal of 40 is missed.** `scripts/bench-interfaces.py in --vehicles 300000` gave these seconds of CPU for 60,000 requests, old and new in turn, under `perf`.

| job | before | after |
|---|---|---|
| OsmAnd | 5.4; 8.0; 8.1 | 5.6; 8.6; 8.0 |
| Traccar | 5.7; 7.6; 7.7 | 5.4; 8.7; 9.5 |

The future of a save had 8.3 kB, for branches that are seldom taken, and now has 1.7. Measured against the socket's write, that halved the copying, which is 2 µs and is lost in the noise.
The quietest run's 100 µs were 18 in the kernel for HTTP, 9 in allocation, 30 on the node's threads, and the rest spread over `hyper`, `axum` and our layers, with no item over 2.
With 900 connections each of those is a cache miss. The kernel and the node's waves alone pass 40, so no change to the HTTP layers can reach the goal. It needs longer waves as well.

## What is left

| where | about, ns | next step |
|---|---|---|
| parsing | 50 to 60, against 30 in its own benchmark | Keep shapes from frame to frame, and write into warm buffers. Binary frames skip it. |
| the kernel and TLS, for the client's bytes | 30 | It is near the floor for 54 bytes. |
| waking the HTTP threads | 30 | Tokio wakes a second thread for each event. One thread for two cores would end that, but must still refuse a flood in time. |
| two notices a frame | 15 | Let `received` wait for the next answer, without narrowing the sender's window. |

**K22 was not tried again.** To order unread requests by a sample of their first bytes would pass its model, but a carrier's batch mixes all ages, so only the last look that has already failed would help there.
