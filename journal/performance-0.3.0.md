# Performance of release 0.3.0

This was the manual's page for that release. Its `peak` preset had short IDs and binary bodies, and its rule judged each slice once.

A *small machine* is a virtual AMD EPYC with 2 cores and 8 GiB. Its network is a tunnel that runs on the same cores, with round trips
of 1 to 3 ms. **Such machines differ in speed by a factor of two or more**, from one set to the next and over time
([the evidence](scaling-on-fast-and-slow-machines.md)), so compare rows with care.

Cluster runs use TLS, fsync, the real clock, and open-loop load from other machines, whose clocks were kept in step. The *full load*
is 2 million vehicles and 251,000 points/s, with a 40,000-vehicle hot spot and a 5,000-vehicle jam. It
makes about 9,500 events a slice. A *wait* runs from a slice's close until a client has its last event.

    convoy bench --preset peak --url $URLS --duration-s 600 --verify

[Traffic](../docs/traffic.md) describes the generator and the benchmark. Each row is one run.

## The full load on three small machines

One hour with no fault, on commit `c140370`. All 3.7 million events equalled the reference's, 21,690 route and pace events among them.
[Guarantees](fault-results-0.3.0.md#on-separate-machines) has the waits while machines fail.

| measure | result |
|---|---|
| wait, over 360 slices | 0.17 s median, **0.35 s p99**, 0.49 s at most |
| acknowledgement | 20 ms median, 47 ms p99 |
| CPU | 1.47 cores in all: **171,000 points/s a core**, with three copies and route scoring |
| memory | 2.0 GiB a node |
| route model, at the end | 305 MB and growing; half of the trips under way could be scored |

Route scoring has since become cheaper; [routes](../docs/internals/route-rules.md#cost) has its share. The archive takes 6.8 bytes a fix, without speed or heading.

`scripts/bench-small-machines` imitates this on one large machine, for a few minutes. In three runs at `3d9b2de`, the slowest wait with the coordinator
paused was 0.36 to 0.40 s, and a core did 223,000 to 242,000 points/s. [Against the baseline](against-the-baseline.md) compares them with 0.1.0.

## More load, more machines

![Load and wait by number of machines](scaling.svg)

Add `--vehicles N` to the command above, and `--part I/N` to share the load between machines. Runs are 10 to 30 slices. Those with a
dagger had `--duration-ms 60000` on the nodes. *Failing* is the slowest wait when a machine was paused or killed near a close, or on 12 also cut off.

| vehicles | points/s | small machines | wait, median and slowest | failing | ack p99 | points/s a core | equal to the reference | commit |
|---|---|---|---|---|---|---|---|---|
| 2M | 250,000 | 12 | 0.08, 0.13 s | 0.48 s | 0.12 s, with the faults | 159,000 | all | `c5a933f` |
| 8M | 1,000,000 | 3 | 0.77, 1.05 s | | 0.18 s | 379,000 | groups, 6 slices | `c140370` |
| 11M | 1,400,000 | 3 | 1.2, 1.5 s | | 0.29 s | 462,000 | | `c140370` |
| 8M† | 1,000,000 | 3 | 0.44, 0.85 s | | 0.13 s | 469,000 | | `c5a933f` |
| 16M† | 2,000,000 | 6 | 0.71, 0.84 s | | 0.17 s | 514,000 | | `c5a933f` |
| 32M† | 4,000,000 | 12 | 1.2, 1.5 s | | 0.28 s | 510,000 | | `c5a933f` |
| 80M† | 10,000,000 | 30 | 1.9, 3.5 s | | 0.64 s | 465,000 | | `c5a933f` |
| 20M† | 2,500,000 | 30 | 0.25, 0.36 s | | 0.23 s | 321,000 | | `c5a933f` |
| 20M†, with five faults | 2,500,000 | 30 | | 0.89 s | 0.29 s | 230,000 | groups, 11 slices | `c5a933f` |
| 20M | 2,500,000 | 30 slow ones | 0.74, 1.05 s | 1.7 s | 0.31 s | 141,000 | | `6daeb00` |

Where the last column but one is empty, the alerts were not compared. The 11M and the last run were checked by their planted convoys.

- From 8M on 3 machines to 80M on 30, the load held is linear. Against the 11M that three can hold, it is 73%. On the slow machines, 32M on 12
  and 64M on 30 were [overload](overload.md).
- **The limit is the memory of a node that serves the feed**, by [a profile](scaling-profile.md) on one machine that imitates many (`scripts/bench-scaling`).
  CPU a point is level from 3 to 12 nodes. But such a node needs about 33 bytes more for each vehicle of the whole fleet, which by estimate limits 30 small machines to 88M.
- In that imitation, six two-core nodes held 20M in three runs of 65 s, with waits of 2.7 s at most (`08ecb88`). At 1.25M vehicles a node, three slices' groups equalled
  the reference's on 3, 6 and 12 nodes.
- At 8M, a node holds 549 bytes a vehicle, with an empty route model. A full one would add 100. Memory limits three machines to about 11M.
- With over 16 nodes, acknowledgements wait for up to 0.2 s round each close, [so that alerts come sooner](dataflow.md#second-a-hush).
- `verify` at 20M needs 21 GiB or more, and took 13 minutes for four slices on eight cores.

## A thousand machines

997 machines of one core and three seeds of eight, on release 0.2.0, with 200 shards, `--silence-ms 2000` and `--duration-ms 60000`.
Each load was measured for a few slices.

| vehicles | wait, healthy | a shard's leader killed | the coordinator killed | ack p99 | equal to the reference |
|---|---|---|---|---|---|
| 2M | 0.6 to 0.8 s | 0.74 s | 1.9 s | 0.14 s | all 30 slices |
| 20M | 1.5 to 2.5 s | 1.5 s | 3.9 s | 0.3 s | not compared |

The busiest node used 0.20 cores at 2M, and 0.26 at 20M. At 2M a gateway made the most calls, about 17,000 a slice.
**Give so large a cluster seeds of several cores.** With one core each, they [never kept a coordinator](a-thousand-machines.md).

## Crowds and jams

The machines drift by more than a crowd adds, so this is the work of a slice alone, on six cores, with 2M plain vehicles as the base.
[The journal](crowds.md) has the method and each stage.

    MIMALLOC_PURGE_DELAY=-1 cargo run --release -p convoy-detect --example crowds -- 77

| added | in 1 km² | in 100 m x 100 m | on one point |
|---|---|---|---|
| 40,000 vehicles | +2% | +5% | +4% |
| 400,000 | +59% | +100% | +68% |

Three small machines carried 2M, 400,000 in 100 m x 100 m and a jam of 50,000 together, with waits of 0.19 s at the median and 0.21 s at most,
and equalled the reference (`c140370`; `--vehicles 2450000 --hot-spot 400000 --hot-spot-side-m 100 --jam 50000`).

Under 0.2.0, the busiest of six cells had 18 to 25% of the fleet, with any of these crowds or none. In its first three minutes as a group, a jam of
5,000 makes 107 events in 128 kB, and one of 50,000 makes 1,136 in 1.4 MB. They name 25 and 264 IDs in the first minute.

## Files

Time for 10 s of the full load, on a 32-core AMD EPYC with no other work, as the median of three runs at `3d9b2de`.
`scan` parses, makes segments, clusters, chains and scores routes. The peer is the `dbscan` package on
PyPI (Wang, Gu and Shun, 2020), and only clusters one position a vehicle.

    convoy sim --preset peak -o peak.csv
    convoy scan peak.csv --timings --threads N

| threads | `scan` | the peer | peer over `scan` |
|---|---|---|---|
| 1 | 1.37 s: 1.8M points/s | 3.64 s | 2.7 |
| 8 | 0.27 s | 0.70 s | 2.6 |

Groups exist only in that file's last third and its route model is empty, so a long file costs more.
The output equals `convoy reference`'s, byte for byte. [The journal](against-the-baseline.md#scan)
has every run.

## The other ways in and out

Three nodes of two pinned cores each, on one busy 32-core machine, without TLS. These figures are of release 0.2.0.
[The journal](interfaces.md) has each command.

| measure | result |
|---|---|
| one fix a request, 4,660 a second over 1,000 connections | 1.0 core in all; ack p99 35 ms |
| `/v1/osmand`, flat out | 77,000 to 86,000 requests/s |
| `send`, as binary, CSV and JSON | 5.1M, 3.4M and 2.3M to 2.6M fixes/s |
| `export` | 15M fixes in 3 to 7 s |
| `verify`, at the full load | 10 core-seconds a slice; with today's route model, 17 |
| 50 consoles open, at the full load, on small machines | the slowest wait 0.48 s; ack p99 42 ms |
| `/v1/groups`, with 48,800 groups | 10 to 70 ms; 0.3 to 0.6 s cold |
| 200 followers of the feed, at the full load | no change in the wait |
| a restart, at the full load, on small machines | whole again in 5 to 7 s |
| an emptied node, with nine minutes of the full load | ready in 24 s |
