# How a gateway reaches the leaders

## A shard with no leader

**The problem (N26).** Each batch looked for its shard's leader by itself: it was offered whole to each holder, every 15 ms, for 2 s. A steady sender thus multiplied the cluster's calls by 35 to 190,
and every request with a row for that shard waited the 2 s.

**The design.** A gateway has one *search* for each shard, with a call that has no body. For 2 s, which covers an election, batches wait for its result. After that they get `retry` at once, and the search asks
one holder every 200 ms. A gateway with a copy of the shard also wakes when that copy hears of a leader. The search ends after 30 s without a fix for it.
This replaces the rule that a leaderless shard's batches give up their place in the admission window.

With nine real nodes and 2,000 fixes a second, the death of two holders multiplied the calls by 37.9 before, and by 2.4 now, in one run each. The aim was under 2. By arithmetic, the probes are about a third of that rise.

**Cost.** After a change of leader, the first batch takes one more round trip. So does each batch of late fixes.

## A large cluster

**The problem.** Each gateway called each leader. 300 nodes made 178,000 sockets, and at 1,000 nodes nearly every call would carry one fix.

These are counts by arithmetic, for 1,000 gateways, 200 leaders, the brief's load and five waves a second.

| option | calls a second | connections | verdict |
|---|---|---|---|
| each gateway calls each leader | 220,000 | 200,000 | |
| two steps, through 14 blocks of 14 leaders | 82,000 | 17,000 | The first step alone is too much. |
| senders go straight to the leaders | few | none | Trackers and other people's programs cannot. |
| 15 hubs: half the square root of the nodes | 20,000 | 4,000 | **Built.** |

In a cluster of over 32 nodes, a wave with under 32 fixes for each leader goes whole to one hub, which merges it into its own wave. A larger wave goes straight to the leaders, so a hub's work has a bound that does not depend on the fleet.
The hubs are the nodes with the lowest IDs that seem well to the gateway and hold no control log. Gateways need not agree on them: a wave that has another node's fixes is never passed to a hub, so there is no loop.
A gateway tries last the hub that has failed it last, since [one may answer and yet reach no leader](bugs/N445-hub-that-cannot-call-out.md).

**Cost.** A second batch interval, of up to 200 ms. And in the first 2 s of a shard's failure, a hub's answer for the other shards waits with it.

**Tests.** `node/tests/simulation/fan_out.rs`: with 36 nodes and 4 shards, a request costs under 2 calls, and none gets `retry` when a third of the nodes die.

## 1,000 loaded nodes

`scripts/bench-large.py`: 1,000 nodes of one core and 512 MiB, under 30 machines' names, on one 32-core machine. Two million vehicles send to all of them, 100 fixes a request.
Just before a close the machine that leads most logs is killed, and 35 or 40 s later the coordinator. On 28 cores, 0.5.0 gave alerts after 11 and 99 s, and most positions were late.

| run | whole after | cores in use | slowest alert: calm | at the machine's death | at the coordinator's | late; sent again |
|---|---|---|---|---|---|---|
| 190 s, alone on the machine, before any group | 13 s | 8.2 | 0.16 s | 0.45 s | 0.57 s | 0; 700 of 40M |
| 310 s, on 16 cores, with the others busy | 16 s | 9.5 | 0.70 s | 1.04 s | 1.31 s | 0; 3,372 of 70M |

In the second, `verify` found that 76.6 million fixes give the cluster's 156,666 events. It had been given all 1,000 URLs, and was stopped while it compared their feeds one by one.
A third run used 8.5 cores, and its waits were lost when it was stopped likewise. The script now names nine nodes.

In the first run the coordinator took 125 ms of CPU a second, a leader 25, a follower 21, the busiest other node 73, and one without a copy 5. There were 22,000 sockets and 36 GB of memory in use.
So the topology and the layout are still sent whole: at this size the coordinator uses an eighth of a core.

The script's `--hosts` was first tried with 18 nodes on loopback addresses. `verify` passed twice. One run's slowest alert took 0.22 s. In the other, at a load average of 130 to 210, one took 11.7 s after the coordinator's death, and we did not find out why.

## Thirty small machines

**The question.** Do thirty 2-core machines hold too? The mean is 0.3 cores a machine, but the hubs, the leaders and the slices' bursts are uneven.

**They carry the load and a machine's death, but a change of coordinator can take over 10 s.** Both runs missed the goal. `verify` passed in both.

**Method.** `f37c1f9b`, with 33 nodes on each of thirty virtual machines of 2 cores and 8 GiB, over TLS. The load was as above. A wrapper around `bench-large.py --hosts` put it, and `verify`, on a further machine of 8 cores.
The network is a tunnel that runs on the machines' own cores, so it is slower than a real one. The machines' speeds vary, between runs and by up to a factor of 2 among them. We also asked for status every 20 s.

| | first run: `--fault-s 80` | second: `--calm-s 120 --fault-s 130` |
|---|---|---|
| whole after | 8 s | 19 s |
| alerts before any fault: median, slowest | 0.47 s, 1.86 s (the first groups, 32,000 events) | 0.39 s, 0.51 s (before any group) |
| a machine's 33 nodes are killed | 1.59 s | 1.59 s |
| another machine is cut off for good, 2 s before a close | not tried | 2.92 s; two slices later 4.34 s, as the coordinator changed |
| the coordinator is killed | **10.03 s** | 2.88 s; two slices later 2.96 s, as `store` timed out |
| about 70 s later, as its copy of the control log is replaced | 7.80 s, in the last slice measured | **18.9, 21.5, 13.5** and 4.7 s |
| timely fixes that ended as `late` | 6 of 108M | 3,591 of 88M |
| fixes sent again | 14,424 | 2.5M |
| acknowledgements: p99, slowest | 0.54 s, 4.7 s | 5.8 s, 19.6 s |
| `verify`, with no route event yet | 291,494 events, in 194 s | 214,120 events, in 145 s |

**The steady cost is no longer the problem.** These are the first run's machines, as the median and the most. Busy includes time that the host took away.

| | busy | in the kernel | nodes' CPU, ms/s | sockets | memory |
|---|---|---|---|---|---|
| before the load | 11%, 48% | 6%, 18% | 87, 216 | 443, 1,883 | 0.9, 1.0 GiB |
| loaded | 35%, 60% | 19%, 35% | 317, 537 | 587, 2,170 | 1.2, 1.6 GiB |

**The time goes into finding a coordinator that stays.** The last attempt's stages took 0.9 s of the 10.03 s, and 1.3 s of the 21.5 s.

1. When the coordinator died in the first run, all nodes turned to the control log's two other holders. One's machine accepted 1,910 connections in 5 s, and was over 90% busy for 6 s, half of that in the kernel.
2. 918 nodes took that holder for down, as "silent for 990 ms". So did the other holder, which needed its vote. It began to coordinate after 6.7 s.
3. A coordinator that finds itself slow hands over at once (`better_leader` in `cluster/leadership.rs`). In both runs that happened as the dead copy was replaced, with round trips of 373 and 75 ms and disk delays of 190 and 112 ms.
4. The heir gets the same rush, finds itself slow too, and hands over or is voted out. In the second run a node began to coordinate eight times in 34 s. That run also had three such changes after the cut, and five while it was founded.

The second run's kill cost only 2.88 s. Both other holders had coordinated before, and their machines accepted about 200 and 70 connections. That fits the rush as the cause, but no run has isolated it.
We do not know how much the tunnel adds. In the second run, both series of handovers under load began within 2 s of one of our status calls. In the first, the series did not.

[Changing the coordinator](changing-the-coordinator.md) has the further causes, the fix and its run.
