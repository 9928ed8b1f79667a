# An idle node is idle

## The problem

An idle node woke about 500 times a second, at 60 to 80 µs each, and 1,000 of them took 12 cores (K26). No function had over 2.2% of the profile.
Half of the wake-ups were Raft's heartbeats and the pulses, with the network's watch behind each message. The rest were some 20 loops that polled every 50 to 500 ms.

## The options

| option | verdict |
|---|---|
| Longer periods for all | A silence of 6 s still left 274 wake-ups, and would slow every failover. |
| Logs that send nothing at all while level | Not tried. A replica tells its own pause by the gap between its turns, and a follower would answer readers for a dead leader without end. |
| The coordinator declares the whole cluster idle | Not tried. A node without copies would never rest in a loaded cluster. |
| **Each node rests while it has no fixes and no trouble, and its logs with it** | Chosen. A node with fixes keeps its old pace. |

At rest, duties and logs share one tick every 2 s. The heartbeat to the coordinator stays at 1 s, since it bounds how long status shows a dead node as up: 2.2 s, where it was 1.4.
An empty slice takes one question to each shard, in place of a survey, 14 stages and an entry in every shard. It is published and settled, not skipped, because only settling files the control log.

## Finding a dead leader

Followers bear 2.3 s of a resting leader's silence, so whoever needs the leader rouses them. The first idea was that a call to a follower ends its loyalty. That would depose a sound leader at each wrong guess of a gateway.
Instead, a caller that has waited a third of the silence tells the followers, and each asks the leader for a heartbeat. A seal that is due does the same.
With the other two thirds of the silence to answer, 2 of 24 simulated writes took 640 ms, probably because the gateway was sent to the old leader once more. With half a silence, all took under 600 ms.

On three real nodes of a busy machine, a write just after one was paused took 0.34 and 0.69 s in two runs, against 0.17 and 0.32 s without resting. After a kill, both took 0.09 s, in one run each.
So a pause can still cost a second silence.

## Measurements

`scripts/bench-idle.py`, with one core and 512 MiB a node, without TLS. The median node, each second:

| 12 nodes on 4 cores of a busy machine, one run each | wake-ups | CPU |
|---|---|---|
| before | 531 | 34.2 ms |
| a rest of 1 s, the short path, and no polling for the coordinator's role | 60 | 4.0 ms |
| a rest of 2 s, and a rarer watch of the allocator | 31 | 3.2 ms |

Not polling for the role took the HTTP thread from 34.5 wake-ups to none. The short path took the compute thread from 3.5 to 0.8. Its whole gain was not measured apart.

| 1,000 nodes on an otherwise idle 32-core machine, three runs each in turn | whole after | cores | wake-ups | CPU | busiest node |
|---|---|---|---|---|---|
| before | 6.7 to 13.3 s | 11.7 to 12.5 | 250 to 252 | 14.2 to 15.1 ms | 207 to 211 ms |
| all of that, with a rest of 2 s | 7.3 to 8.5 s | 1.54 to 1.65 | 27 to 30 | 1.7 to 1.8 ms | 150 to 163 ms |

Four of those wake-ups were the allocator's watch, which has since gone to one while half the memory is free.

## A wrong guess

Any doubt about a link stirred the node at first. But every call that lasts 300 ms casts doubt, and a slice's tasks wait that long for the close. With slices of 2 s, a cluster that had once had traffic never rested again.
Now only a doubt about a peer that is not up stirs it.

## What is left

- The goal was 25 wake-ups. A node of one core still has two runtime threads, and each message is followed by a tick of the network's watch at both ends.
- Each change of the topology is still sent whole to every node, and each source of a slice that is not empty still gets the whole layout.
- With six nodes, of which each holds six logs, a busy machine showed 42 and 55 wake-ups, and 2.6 and 4.7 ms, in two runs.
- [Under load](fan-out.md#1000-loaded-nodes), 1,000 nodes take 8 to 10 cores.
