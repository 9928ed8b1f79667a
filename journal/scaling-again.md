# Scaling out, measured again

[The first runs](scaling.md) were on several commits, and few were compared with the reference. These are
all on d6b1d13, which has [hedges](hedging.md), [annexes](annexes.md) and
[smaller fixes](eight-million.md). [Performance](../docs/performance.md) has the figures. This has what
they took, and what they do not show.

## The clocks

The machines had no time service, and after an hour differed by up to 230 ms. A wait is measured on the
client's clock from a close on the cluster's, so it is out by their difference. We learnt that only when the
fault checker [blamed the cluster for it](fault-testing.md). From the run of 26M vehicles on, clocks were set
first. In the earlier runs that we looked at, the client was from 12 ms behind to about 40 ms ahead. In the hour
it was 116 to 154 ms ahead. So a wait is overstated more often than not.

## Twenty million vehicles on 30 machines

The median fell from 2.1 s to 1.2 s, and the slowest under a fault from 3.8 s to 1.8 s. There were 30 machines
in place of 26, so not all of that is the code's. The aim of one second is still missed. Medians of nine healthy slices:

| scatter | cluster | label | nominate | reduce | recall and resume | store | publish | to the client |
|---|---|---|---|---|---|---|---|---|
| 228 ms | 161 | 59 | 147 | 54 | 133 | 56 | 8 | about 250 |

Publishing took 120 ms before the annexes, and delivery 450 to 900 ms before pages were compressed.

`perf record -a` for 20 s, as shares of both cores:

| | idle | Raft, calls and ingest | the tunnel and its kernel workers | detection | our largest function |
|---|---|---|---|---|---|
| a worker | 62% | 20% | 13% | 3% | `State::ingest`, 2.6% |
| the coordinator | 35% | 34% | 20% | 6% | `State::ingest`, 4.2% |

**The bottleneck is the chain of barriers, not work.** Detection is 3% of a worker, or about 0.3 s a core in
each slice, yet the slice takes 0.9 s at the coordinator. Each of eight stages waits for the slowest of 30
machines, and six of them send a letter between every source and every owner: 3,600 in all, each time. Letting
a stage start when its own letters have come, and sending one letter to a node in place of one to a part, are
the next things to try. [Both were built later](dataflow.md), and showed that this diagnosis was mostly wrong.

## The load that holds

We call a load held if the cluster saved it at the offered rate, every alert came within 10 s, and under one
fix in 100,000 became late once warm. Linear is 8M for every three machines.

| machines | vehicles | of linear | retried | late | wait, median and slowest | held |
|---|---|---|---|---|---|---|
| 3 | 8M | 100% | none | 11 of 121M | 1.5, 2.2 s | yes |
| 6 | 16M | 100% | 7% | 5,419 of 243M; 1.4M in the warm-up | 5.1, 6.8 s | no |
| 6 | 13M | 81% | 1.2% | 58 of 197M | 1.9, 5.0 s | yes |
| 12 | 26M | 81% | 851 fixes | 215 of 331M | 2.1, 2.8 s | yes |
| 30 | 40M | 50% | 2.3% | 2,814 of 81M, on one of five senders | 4.3, 9.3 s | not quite |
| 30 | 64M | 80% | constantly | 1.4%, and a fifth was never sent | about a minute | no |

So 80% of linear is met up to 12 machines, and missed on 30. The hour's `verify` shared the senders' machines in the 40M run.

In both runs on six, one machine used half as much CPU again as another for the same share. Shards are placed
evenly, so the slowest machine sets the limit. Three machines also kept up with 10M, but only through retries
(2.1%); against that, these shares would be a fifth lower.

## Overload in a large cluster breaks the alerts' time

This is the worst thing that these runs found. [Overload](overload.md) has the cure. At 64M on 30 machines, and at 20M on 1,000 nodes,
alerts fell 40 to 60 s behind. On three nodes, ten times the capacity leaves them within 3 s.

In both, shards kept losing their leaders, and slices took several attempts. A successful one took only a few seconds. The one
machine that we profiled at 64M was 36% idle, with 29% in the runtime threads and 15% in detection. So we infer that a few slow
machines were saturated, and looked silent or like stragglers. Every failure then repeats the slice on all the others.

Pushing back does not see this. A gateway refuses when its own detection is strained, and with 30 gateways the others
go on feeding the slow node's shards. The limit that the whole cluster shares is 30 slices behind, which is far too late. The
likely cure is for every gateway to slow down as soon as the coordinator says that a slice is some seconds overdue.

## A thousand nodes

With the default of 200 shards, 888 nodes on 18 small machines saved about half of the full load, with constant
elections. The machines had no idle CPU, and the tunnel took over a quarter of it. That run was on 4812c0e. So
the run that counts again used `--shards 60`: three seeds on machines of their own, and 997 nodes on 27 more.

A crowded machine was 35% idle. 45% went to the nodes' runtime threads, for heartbeats and log entries, and
under 1% to detection. The 2.8 s slice was the one in which the coordinator's machine was killed.

With 20M vehicles the same cluster did not hold, and we stopped it after two minutes. It saved about nine tenths of
the load, and alerts were 38 to 43 s late, after 3 to 41 attempts each. A crowded machine was 16% idle: 53% went to
the runtime threads, 17% to the tunnel, and 3% to detection.

We asked for 1,000 separate machines, and none could be had.

## Crowds and jams

The first runs compared different sets of machines. This time each cluster carried 2M plain vehicles for
six minutes, and then a second generator added the crowd:

    convoy bench --preset peak --hot-spot 0 --jam 0 --duration-s 400 --verify --url ...
    convoy sim --preset peak --vehicles N --hot-spot N --jam 0 --convoys 0 --side-km 600 --url ...

| added | median wait before and after | cluster stage | MiB a node |
|---|---|---|---|
| 40,000 in 1 km² | 272, 355 ms | 51, 76 ms | 1,447, 1,503 |
| 40,000 in 100 m x 100 m | 369, 346 | 56, 57 | 1,455, 1,507 |
| 40,000 on one point | 315, 246 | 50, 44 | 1,451, 1,499 |
| 400,000 in 1 km² | 332, 461 | 68, 134 | 1,473, 1,703 |
| 400,000 in 100 m x 100 m | 251, 368 | 58, 88 | 1,466, 1,695 |
| 400,000 on one point | 342, 448 | 63, 106 | 1,472, 1,704 |
| a jam of 5,000 | 262, 334 | 49, 64 | 1,483, 1,496 |
| a jam of 50,000 | 318, 328 | 70, 79 | 1,459, 1,529 |

We expected pairing to remove the noise, and it did not. A crowd cannot make a slice 22% faster, and a jam of
5,000 cannot cost more than one of 50,000. So one set of machines drifts by a quarter in five minutes. The first
row is over the aim of 20%, and we cannot tell whether that is the crowd. It was 0% in the first runs, and
[timing the work alone](crowds.md) later gave 2%.

Acknowledgements had a p99 of 48 to 68 ms in these eight runs. They ran at the same time, two to a load machine.

## What route scoring costs

On one set of machines, one after the other: 1.36 cores with scoring and 1.31 with `--no-routes`, and about
200 MiB a node more. That is seven minutes into a run, when the model is still empty. In the hour, five-minute spans took from
1.18 to 1.54 cores: 1.28 at first, and 1.53 in the last ten minutes, with a model of about 40 MB. If all that rise is the
model's, scoring adds 24%. The machines drift by as much, so this is no tight bound. The model
had not reached its 64 MiB, and could score 2% of trips.
