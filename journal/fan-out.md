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

**Next.** Do thirty 2-core machines hold too? The mean is 0.3 cores a machine, but the hubs, the leaders and the slices' bursts are uneven.
The script's `--hosts` has only been tried with 18 nodes on loopback addresses. `verify` passed twice. One run's slowest alert took 0.22 s. In the other, at a load average of 130 to 210, one took 11.7 s after the coordinator's death, and we did not find out why.
Also untried: a paused or cut machine, which takes a silence of 1 s to notice, where a killed one refuses at once.
