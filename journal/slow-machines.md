# Slow machines

## The problem

A machine that is slow, in any way and by any amount, should cost about what a dead one does. Release 0.3.0 broke that for delays of 150 to 300 ms, for jitter, for a
starved processor and for a narrow link. The fault runner's new scenarios gave, on 0.3.0: alerts after 12.5 s at 220 to 270 ms of delay, 13.1 s with 300 ms of jitter, 12.4 s
with pauses of 230 ms, and a stall of 3.2 s at 1 Mbit/s.

[The lease](one-loop.md) was the cause of the worst. But without it a slow node merely leads slowly: every fix in its shards, and each of a slice's eight rounds, pays its delay.
So it must also be left out. There were seven readings of a peer's health, each with thresholds of its own, and none of them saw a slow link.

## The measure

A node's *lag* is the sum of four things that it can measure by itself:

| part | covers |
|---|---|
| the round trip to its *nearest* peer | its link, in either direction: delay, jitter, loss, a queue behind a cap |
| the wait for its log's fsync | its disk |
| how long its latest detection jobs had a thread but no processor | other programs, or a throttled container |
| how long it has had a backlog to apply, beyond 4 s | whatever else keeps it from its logs |

The nearest peer matters. A round trip between two nodes says that one is slow, but not which. The slow one is far from *all* its peers, and each of those has a near one.

A node is slow once its lag has been over twice its peers' median, plus 50 ms, for 400 ms. There is no absolute limit, so three distant sites are not slow, and neither is an overloaded
cluster. It then hands over its leads, stands last in elections, and is left out of slices. It rests for 10 s afterwards, and for twice as long after each relapse.

## What each part gained

In the simulation's sweep: 24 kinds and degrees of slowness on clusters of 3, 6 and 18 nodes, with the coordinator struck first.

| step | slowest alert | what was left |
|---|---|---|
| round trip, disk and backlog; the slow node hands over by itself; a hedge on lag as on silence; an attempt ends when a worker turns slow | 4.3 s | a coordinator whose jobs each waited 700 ms for a processor looked healthy |
| and the processors' delay | 3.7 s | behind a cap of 3 kB/s, the handover itself queued for seconds, while old heartbeats kept the followers loyal |
| and followers desert a leader whose round trip stands out and is over the silence | 2.2 s | 1.5 s of delay, which real TCP connections would have turned into silence |

Later sweeps found two more gaps, both on 18 nodes with 900 ms of jitter, at 2.7 to 3.6 s. A sound leader handed its lead *back* to the slow machine, on that
machine's last word before it slowed. And a new coordinator has no heartbeats yet, so it gave the slow nodes a part in its first slice. A node now says so in the survey too.

## On separate machines

Three small machines at the full load (`0848c47`), with `convoy-faults record`. Each step lasted 21 s, and struck the next node in turn.

| slowness | slowest alert | longest stall |
|---|---|---|
| delay of 220, 250 and 270 ms | 0.87 s | 0.81 s |
| delay of 60, 130 and 500 ms | 1.0 s | 0.62 s |
| jitter of 150, 300 and 600 ms | 0.08 s, before the fleet's first slice | 0.82 s |
| loss of 3, 10 and 30% | 0.75 s | 1.3 s |
| 150, 50 and 10 Mbit/s | 0.51 s | 2.0 s |
| a disk of 20 and 150 operations a second, and of 4 MiB/s | 1.1 s, in the slice where the first groups start | 0.26 s |
| 4, 12 and 40 busy loops | 1.04 s | 0.51 s |

The jitter and the loss came before any group had formed, so those slices were light. No position was lost, and the alerts equalled the reference's. The run's check
of action numbers failed, because that check had not followed a change in their numbering.

## Busy is not slow

At 12M vehicles, which is more than three such machines can take, the measure flapped. Each node called itself slow every 20 s or so, for 2 s, with lags of 100 to 800 ms.
The coordinator changed 13 times in 4 minutes, and each verdict cost an attempt. "No absolute limit, so an overloaded cluster is not slow" had assumed that the nodes
lag *together*. They lag in bursts, at a checkpoint or a stage, and each at its own time.

| option | verdict |
|---|---|
| Compare with the peers' recent *peaks* | Not built. Slowness that moves from node to node leaves high peaks behind, and the next slow node hides under them. |
| Leave out the processor's delay when the process itself is busy | Not enough. That part is capped at 300 ms, and the lags were larger. |
| **A longer proof for a node that uses over 40% of its cores** | Built: 3.2 s in place of 0.4. Such a node's slices take a second or more anyway. The full load uses about 25%. |

## Wrong guesses

- **That a slow node can always remove itself.** Its word travels over the link that is slow. Anything that depends on it needs a second way, by the others alone.
- **That a starved processor shows in round trips.** The scheduler wakes a thread that seldom runs promptly, however many others want the core. Only threads that want to run for long see it.
- **That slowness should be a problem in status at once.** On a shared machine some node is briefly slow all the time, and a backup is refused while a node has a problem. It shows after 10 s.

