# The figures of releases 0.5.0 and 0.4.0

This was the manual's page at release 0.5.0.

Release 0.5.0 has been timed on one machine only. **The figures from separate machines are of release 0.4.0, and have not been measured again.**
[The last section](#what-050s-fixes-cost) says what the fixes since then have cost.

Cluster runs use TLS, fsync, the real clock, their release's default rule, and CSV bodies. The *full load*
is 2 million vehicles and 251,000 points/s, with a hot spot of 40,000 vehicles and a jam of 5,000. It
makes 9,000 to 9,500 events a slice. A *wait* runs from a slice's close until a client has its last event.
[Traffic](../docs/traffic.md) describes the generator and the benchmark.

## The full load on one machine

Three nodes have two pinned cores each of a virtual machine with 32 AMD EPYC cores. They share its disk, and talk over loopback.

    WARM_UP_S=260 HEALTHY_S=30 PAUSES_MS='60 30' GENERATOR_CORES=6-19 scripts/bench-small-machines target/release/convoy

Each run measures 75 s, in which the coordinator is paused twice for 12 s. These are medians and ranges of three runs of each release, in turn.
Here 0.5.0 is commit `0555802`, before its last fixes. [The journal](against-the-baseline.md#050-against-040) has every run.

| measure | 0.5.0 | 0.4.0 |
|---|---|---|
| wait when healthy, over nine slices | 177 ms (149 to 257) | 182 ms (119 to 200) |
| slowest wait with the coordinator paused | **392 ms** (366 to 521) | 419 ms (386 to 425) |
| acknowledgement, median | 11 ms (11 to 13) | 12 ms (11 to 13) |
| acknowledgement, p99 | 39 ms (31 to 43) | 35 ms (31 to 44) |
| points/s a core when healthy, with three copies | **230,000** (190,000 to 242,000) | 212,000 (205,000 to 255,000) |
| largest node's memory | 1.4 GiB | 1.4 GiB |

**The medians favour 0.5.0**, here and for files: the machine's host was busy in two runs of 0.4.0, and in one of 0.5.0.
In the quiet runs, 0.5.0 did 5 to 10% fewer points/s a core, and its healthy waits were 11 to 30 ms longer.

Every planted convoy was reported once, and no near miss. The events were not compared with the reference's.
The runs are too short for the route model to learn much, so they understate what routes cost in CPU and memory.

## Files

    convoy sim --preset peak -o peak.csv
    convoy scan peak.csv --threads 1

The file has 65 million rows, for 260 s of traffic. It was scanned three times by each of those builds, on spare cores of that machine while its cluster ran.

| threads | 0.5.0 | 0.4.0 |
|---|---|---|
| 1 | 55.0 s (52.0 to 67.9): about 1.2 million points/s | 57.9 s (52.1 to 67.2) |
| 8 | 10.2 s (8.6 to 10.6) | 9.9 s (9.5 to 10.6) |

In [other runs](against-the-baseline.md#with-groups-of-60-s), 0.4.0 took a fifth less time without judging again, lingering or warnings.

## Release 0.4.0 on separate machines

A *small machine* is a virtual AMD EPYC with 2 cores and 8 GiB. Its network is a tunnel that runs on the same cores, with round trips
of 1 to 3 ms. **Such machines differ in speed by a factor of two or more**, from one set to the next and over time
([the evidence](scaling-on-fast-and-slow-machines.md)), so compare figures with care, and not with those above.

The load came from other machines. Each figure is from one run.

    convoy bench --preset peak --url $URLS --duration-s 1510 --verify

### The full load on three small machines

The run took 30 minutes, of which the first 290 s are not measured. It reported all 125 planted convoys once, and no near miss. The events of its first 66 slices were compared with the reference's, and equal them.

| measure | result |
|---|---|
| wait, over 151 slices | 0.19 s median, **0.52 s at most** |
| acknowledgement | 21 ms median, 46 ms p99 |
| CPU | 1.44 cores in all: **174,000 points/s a core**, with three copies and route scoring |
| memory | 1.9 GiB a node |
| route model, at the end | 162 MB and growing; 65% of the trips under way could be scored |
| CPU with no load | 0.17 cores in all |

[Guarantees](#on-separate-machines) has the waits while machines fail. [The journal](against-the-baseline.md) times each release against earlier ones, in turn.

### Bursts

On 0.4.0, three small machines did not absorb the backlog of a large mobile carrier in time. With `--outage-s 60`, nine times the usual rate arrives for 4 s.
With one machine down, that backlog's acknowledgements had a p99 of 7 s, and 0.8% of the positions that were sent in time over two minutes ended as `late`.
Alerts took 2.5 s at most. Senders that ignore `Retry-After` make it [much worse](#on-separate-machines).

### More load, more machines

We claim only the full load. These runs are of builds of 0.4.0. The first took 30 minutes, and the others 6 to 9. Their alerts were not compared with the reference's.
Since machines differ so much in speed, the rows do not compare with each other.
Add `--vehicles N` to the command above, and `--part I/N` to share the load between senders.
[The journal](capacity-0.4.0.md) has each run's build, and what limits it.

| vehicles | small machines | wait: median, slowest | acknowledgement p99 | outcome |
|---|---|---|---|---|
| 4M, with one machine killed for 50 s | 3 | 0.79 s, 6.5 s | 32 s | Overloaded. Ingest stalled for 84 s, and 4 of 127 planted convoys were missed. |
| 8M | 3 | 4.6 s, 5.2 s | 6.6 s | Overloaded at times. |
| 8M, without judging again, lingering or warnings | 3 | 1.2 s, 1.7 s | 0.63 s | Nothing was refused. |
| 20M | 30 | 0.84 s, 1.1 s | 0.23 s | Nothing was refused. |
| 20M, with one machine slow | 30 | 0.76 s, 1.4 s | 0.56 s | Nothing was refused. |

Round each close, acknowledgements wait for up to 2.5 ms for each node of the cluster, and 200 ms at most, [so that alerts come sooner](admission.md).

### A thousand machines

Neither 0.4.0 nor 0.5.0 has run on so many. An [earlier release](a-thousand-machines.md) did, and needed seeds of several cores.
Give each node a core or more: 990 nodes on thirty small machines formed a cluster, but could not carry the full load.

## Release 0.3.0

[The figures of release 0.3.0](performance-0.3.0.md) also cover crowds, a comparison with another DBSCAN, and the other ways in and out.

## On separate machines

These figures are of release 0.4.0, since 0.5.0 [was checked on one machine](final-check-0.5.0.md). Three [small machines](#release-040-on-separate-machines) ran the full load over TLS, with [`convoy-faults record`](../docs/internals/fault-tests.md#testing-a-cluster-on-other-machines)
on a fourth. Routes, webhooks and dispatchers' writes were in use. In a power loss, the machine's unsynced writes really vanished.

One run of 14 minutes had 28 faults, one at a time. [The journal](final-check.md) has each kind's figures, and how each promise was checked.

| what happened | slowest alert | longest stall of ingest |
|---|---|---|
| a machine was killed, paused, cut off, powered off or wiped | 1.2 s | 1.2 s |
| a machine had a slow or lossy link, a slow disk or a starved processor | 1.3 s | 2.0 s |
| a carrier's backlog, from a sender that ignores `Retry-After` | 4.0 s | 29 s |

That backlog is overload. It made 866,000 positions `late` that had been sent in time.

## What 0.5.0's fixes cost

- At the full load on one machine, in the runs with a quiet host, a core does 5 to 10% fewer points/s than in 0.4.0, and healthy alerts come 11 to 30 ms later. Both are within the spread of all three runs. The slowest alert after the coordinator is paused takes 366 to 521 ms, against 386 to 425. Acknowledgements and memory are about the same. [The runs](against-the-baseline.md#050-against-040) are too short to show what routes cost.
- Scoring routes takes about 40% more processor time, and the model a fifth more memory. [Some accuracy figures](../docs/routes.md#accuracy) are better and some worse.
- Depots raise more false gatherings on a cluster's first day. A feed that is down for over seven minutes raises a silence for each watched vehicle that was moving.
- A log with one copy takes two fsyncs for each commit. Each node's folder has a file `ballast`, of 4 to 68 MiB.
- `scan` takes up to 5% longer on one thread in the quiet runs. A sender may hold up to 1 GiB of batches that were put off.
- A node that is too small for its load refuses its shards' positions until it has room. A returning node installs large snapshots one at a time.
- A merge needs room for four times its input, and a running export holds retention back. So does a change of leader, for 8 s.
- After an outage of 20 to 75 s, a true silence is raised up to `gap_ms_max` later. A new place that no vehicle has been seen to leave raises four halts, not two.
- Triage does not run while the clocks are doubted after a long stop. Judging a gap in the fixes more strictly, and looking for halts after an outage, raise some false alerts that 0.4.0 did not.
- A shard's first erasure after a restore copies all the objects that it has inherited.
