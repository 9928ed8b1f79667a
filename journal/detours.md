# Detours round a bad link

Three bugs had one cause: [F43](bugs/F43-coordinator-half-cut-off.md), [F44](bugs/F44-congested-link.md) and [F45](bugs/F45-cut-between-large-machines.md).
A slice needs the coordinator to reach every source and owner, and every source to reach every owner. The design met a bad link by *leaving nodes out*,
and that has no answer when the bad end is the coordinator, or when both ends are too large to spare. Only calls to a log's leader could be passed on, and only after a silence.

## The options

| option | for | against |
|---|---|---|
| The coordinator hands over when it cannot reach some shard | small | It mends one of the three. In a cut between two large machines the heir may be as badly placed, and ingest over a slow link is untouched. |
| Choose a set of nodes that all reach each other | no extra traffic | It needs everybody's view of every link, in a new heartbeat, and so a new cluster version. It does nothing for ingest either. |
| **Route each call round the link** | One mechanism below all callers. The relay call exists in 0.4.0, so old nodes can be go-betweens. | The third machine carries the traffic twice. |

## How a detour is chosen

Trying a relay whenever a call fails would double the time to give up a dead node, which is the common fault. So the search runs beside the calls and never in their way:
a failed or lasting call only starts a watcher, and calls change their way once a pulse has really come back through a third machine. A dead, paused or
slow peer is no better by any way. The link must take over twice the detour's time plus one silence, so three sites that are 100 ms apart get none.

A detour ends at the first prompt direct pulse. We considered holding it for 10 s against flapping. But a node that has just restarted is often reached by a third
node a moment before its caller's own probe succeeds, and that would then double the traffic for no reason. A flap costs under a second in the simulation.

## What failed

At first the pulses that measure a node's lag took the detour too, so that everything above the calls saw one mended network. Seed 39 of
`a_slow_machine_costs_about_what_a_dead_one_does` then took 9.9 s for an alert. The machine's links each carried 3 kB/s. Its pulses found an idle link through a
node with which it shared no log, so it ceased to count as slow and took back its leads, while its logs still used the full links. Those pulses stand for the logs'
messages, and must go the same way as they do.

A machine with 900 ms of jitter on all its links found detours too, whenever one pulse was lucky. Its calls in flight were then given up, the coordinator blamed the healthy peer that they
were for, and the next attempt used the slow machine in that one's place: 4.0 s on seed 228. A node that is slow itself now takes none.

We did not make the logs ignore a congested link. That would make it look like a cut, which is well tested, but a log whose third copy is down would lose its majority.
Instead a copy that hears its leader over a bad link says that it is not in step, and leaves the feed to others.

## Results

In the simulation (`links.rs`, 48 runs on 3, 5 and 9 nodes), the slowest alert is 2.7 s and the longest stall of any node's ingest 1.1 s. Without detours, alerts and ingest waited for the whole 25 s of the fault in the worst runs.
