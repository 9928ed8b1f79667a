# From barriers to dataflow, and what the wait really was

## The problem

At 20M vehicles on 30 small machines, alerts took 1.2 s against an aim of one. [The last runs](scaling-again.md) blamed
eight barriers, since the worker that was profiled was 62% idle. That was mostly wrong.

The runs here are on one set of 30 small machines, with TLS and fsync, `--duration-ms 60000` on the nodes (about 119,000
events a slice), and nine senders of `convoy bench --preset peak --vehicles 20000000 --part I/9`. None was compared with
the reference; the simulation and the fault suite do that for the same code. Options were switched from slice to slice
within a run, because machines drift by a quarter in minutes. `--log convoy_node::slice=debug,convoy_node::read=debug`
gives each node's times.

## First: no barriers

The coordinator now gives out nearly all tasks before the close, and each waits on its node for its own letters.

- **Blame survives.** We had kept barriers so that the coordinator would know whom it waits for. It still does: there is
  a call for each node and stage, and whoever is busy with the earliest unfinished stage holds up the rest.
- **A call for each pair of nodes**, not for each shard and part: 900 a round in place of 3,600. The layout goes once
  with each batch of tasks.
- **Requests for quiet vehicles go straight to the sources.** The coordinator used to send the whole list to each shard.
- **Most events are stored during the recall**, as a part of their own.
- **Segments leave before the close.** After the seal a source sends an amendment: the places to strike out of each
  parcel, and a small parcel of new segments.

On the simulated network with round trips of 30 ms, a slice fell from about a third of a second to a quarter.
On the machines it gained next to nothing: 0.88 to 1.19 s at the coordinator, where the old code had taken 0.9 s
on other machines. The trace showed why. Times are ms after the close, as medians of five slices, two of which had several times the usual events:

| a node has | the median node | the slowest | with segments sent after the seal (two slices) |
|---|---|---|---|
| seen the seal | 25 | 173 | |
| all segments | 199 | 201 | 293, 332 |
| clustered | 288 | 399 | 383, 494 |
| its labels | 480 | 486 | |
| nominated | 513 | 631 | |
| all candidates | 640 | 646 | |
| reduced | 667 | 876 | |

Sending early saves about 0.1 s. But nominating takes the median node 33 ms and the slowest 150, and reducing 27 and 230. Every exchange is all-to-all,
so each still waits for that slowest node, with or without a coordinator. Even an *empty* slice took 250 to 400 ms.

The slow machines were 15 to 20% idle over a whole slice, with up to 9% stolen by their hosts. They were busy with ingest's
messages: 30 gateways call 60 shards 50 times a second. Detection has the lower priority, and got what was left.
The machine that we had profiled before was simply not one of them.

## Second: a hush

So gateways now send on a long beat around each close. Three settings took turns in one run, for five or six slices each:

| beat, from 1 s before the close to 0.9 s after | at the coordinator | at the client |
|---|---|---|
| as usual, 20 ms unless stretched by load | 577 to 1,057 ms | 989 to 1,551 ms |
| **200 ms** | 339 to 446 | 529 to 696 |
| 200 ms, and 500 after the close | 269 to 301 | 458 to 622 |

The slowest node now nominates in about 70 ms. Delivery gained too, since the reader's node is one of those machines.
200 ms meets the aim, and 500 would buy a tenth of a second for a half-second wait on acknowledgements.

**The price is the tail of acknowledgements:** for a fifth of the time they take up to 0.2 s longer. Clusters of up to 16 nodes have
no hush, since they meet their aim of 50 ms and have few messages. That limit is a guess, and a large cluster pays
the price even when its load is light. The first slice measured, with 392,000 events, took 2.0 s: its 90 MB are all delivery.

For the run's second half we also gave detection's threads the priority of the node's own. Without a hush, slices went from
799 to 1,057 ms to 577 to 682; with one, from 375 and 446 to about 345. We left the priority alone: that gain is small, it was not
alternated, and heartbeats would then wait behind clustering.

Two smaller changes came from the traces, and were not measured alone. Route events were found while the cells were
stitched, which we took for idle time; on the slowest node they held up its labels for 50 ms, so they now come last. And the shards'
commits now start 0.4 s after the publication, so that they do not take threads from readers.

## What it gives

A short run of the finished code at 20M, with a node paused for 4 s just after two of its five closes. The hush now lasts up to 3 s while a slice is
unpublished.

| slices | at the client |
|---|---|
| healthy | 0.65, 0.67 and 0.75 s |
| a worker paused, and the coordinator | 1.56 and 1.63 s |

So the aim is met when healthy, on too few slices for a p99, and missed under a fault: a cluster this large has no hedge. Acknowledgements had a median of
94 ms and a p99 of 447 ms, pauses included. That is far from their aim of 50 ms. In the run with three settings the median was 74 ms, so
the hush is not the only cause.

Then ten clusters of three of those machines ran side by side at 2M, five on release 0.2.0 and five on this code. That also has
the faster clustering and route scoring of the same release, so not all of the gain is from here. Every 20 s one node, in turn, was paused for 4 s,
30 to 270 ms after a close, on the same schedules for both.

| build | 20 slices between pauses, median | 25 slices with a pause, median | slowest | ack p99 by cluster, with the pauses |
|---|---|---|---|---|
| 0.2.0 | 0.45 s | 0.84 s | 1.82 s | 269 to 339 ms |
| this | 0.26 s | 0.62 s | 0.98 s | 223 to 256 ms |

Six of the new build's 25 were out before their pause, against one. In the slowest, the coordinator was paused, its hedge began
300 ms after the close, and took 0.65 s on four cores. A hedge sends all its segments after the close, so sending early gains it nothing. In
two others the hedge spent 120 and 160 ms on route events; we infer that a source had not rehearsed.

## Attempts that converge

Under overload a slice took up to 41 attempts. Any one of 900 links that was silent for 300 ms ended an attempt, and so did a long
tail of slow nodes, and each new attempt was more work for all.

| option | verdict |
|---|---|
| double the patience with every second timeout | What we had. It did not cover silences, began anew with each slice, and was lost with the coordinator, which overload also deposes. |
| carry a count of setbacks from slice to slice | Not built. It needs a rule for forgetting, and is still lost with the coordinator. |
| **patience from how overdue the slice is** | Built. Every node can work it out, and a first attempt on time is as strict as before. |

Stragglers get as long as the slice is overdue, counted from the last node that finished. From 1 s after the close, a call that gets no answer
is repeated for up to 2 s. For that, a step runs apart from its call, and a repeated call finds it under way. The cost is that
a machine which really dies during a late slice is waited for up to 2 s longer.

A story of the simulation cuts three random links among eight nodes for 0.4 s of every 0.5. The slowest alerts of its eight seeds took 1.4 to 4.8 s. With the patience
fixed and no repeats, they took 1.9 to 13.3 s.

## A wrong answer that repeating made possible

A reading of the code, and no test, found that two of these changes clashed. A source sends provisional segments, and restarts. The
repeated task then starts afresh, and sends other segments with no amendment. The owners have already taken the first ones, so their labels go to
the wrong vehicles, or the source panics. Over 2,000 seeds of random faults had missed it: the slice must be late and unsealed, the source must own no cell,
and it must catch up within 2 s.

| cure | verdict |
|---|---|
| a repeated task only joins work that is under way | The first call may never have arrived, which is the case that repeating is for. |
| refuse a repeat that is older than the process | Needs no new state, but a call that is long under way defeats it. |
| **the layout names the life of each source that was surveyed** | Built. It is exact, and costs about ten bytes a shard. |

Its story, `repeats.rs`, passed without the cure in its first five forms. It needed the node to be cut off until it had caught up, and to know that the slice was late.
Even then no segment had changed over the restart, and new vehicles gave none. With vehicles that end a long silence, all eight seeds fail without the cure.

## What the simulation found

Faster slices moved the stories' faults to new moments, which showed three old flaws:

- A reader whose copy of the control log had no leader for a moment called the old leader, and sat out that call although its
  own copy had the slice by then: 250 ms. It now takes whichever answers first.
- An owner that stored its events during an election called the lost node, and waited 300 ms anew. Real calls fail with the peer, so this was
  mostly the simulation's; such a call is now given up with the node on any network.
- A drain that handed over two groups at once left no node ready for some milliseconds. A copy now counts as led for 0.4 s more.

## What is left

Delivery is now over a third of the wait: of about 260 ms at 20M, 40 go to fetching the annexes' shares, 50 to decoding and merging them, and 170 to
rendering, compressing, sending and the client's own unpacking of 27 MB. We did not separate the client's share. Fetching shares before the publication
would hide about 30 ms, and was not built. Neither were fewer owners, or leaving out the slowest machines, which change from slice to slice.
The limit of 4,096 pairs on the recall is still a guess; at 3,600 that round now takes about 35 ms.
