# Against the baseline

**Old** is `v0.1.0`, commit `d29cfed48e28c17e09b9113d884bb46d452ee7d0`. **New** is 0.3.0 but for a later fix to status, commit
`c675a3d6aae1bf31807c23c5e380f4c7edcfc41e`. New also scores routes; old does not.
They ran in turn, three times each, on one virtual machine with 32 AMD EPYC cores and 125 GiB that had
no other work. These are all the runs of this pair at this load.

## The cluster

    WARM_UP_S=140 HEALTHY_S=30 PAUSES_MS='60 30' GENERATOR_CORES=6-15 NODE_FLAGS='--duration-ms 60000' \
        scripts/bench-small-machines BINARY        # for new, also BENCH_FLAGS=--verify

Three nodes had TLS and two pinned cores each, and shared one disk and loopback. The load was 2M vehicles
and 251,000 points/s, with about 11,000 events a slice (up to 17,100 in a run's first). Each run measured 75 s:
three healthy closes, then four or five more, during which the coordinator was paused twice for 12 s.

Each build was driven by its own `bench`, since neither client can read the other's status. So the figures
include the changes to the client, such as its compressed feed.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 | medians |
|---|---|---|---|---|---|---|---|
| **slowest close to alert with a failure, ms** | 948 | 771 | 713 | 397 | 371 | 358 | **771 to 371** |
| paused 62 to 64 ms after the close | 948 | 725 | 713 | 346 | 371 | 351 | 725 to 351 |
| the next close, on two nodes | 328 | 407 | 222 | 205 | 152 | 138 | 328 to 152 |
| the close after its return | 192 | 286 | 217 | 118 | 127 | 132 | 217 to 127 |
| paused 33 to 36 ms after the close | 888 | 771 | 690 | 397 | 326 | 358 | 771 to 358 |
| the next close, if the run reached it | | 177 | | 164 | 145 | 155 | |
| healthy closes, ms | 260, 206, 262 | 201, 238, 185 | 234, 191, 185 | 126, 138, 130 | 117, 119, 126 | 153, 137, 115 | 206 to 126 |
| points/s a core, healthy | 166,071 | 159,349 | 172,663 | 184,858 | 220,756 | 214,595 | 29% more |
| points/s a core, all 75 s | 170,621 | 166,749 | 187,150 | 197,245 | 238,139 | 231,557 | 36% more |
| ack p50, ms | 16 | 17 | 10 | 15 | 13 | 14 | 16 to 14 |
| ack p99, ms | 94 | 90 | 60 | 71 | 43 | 45 | 90 to 45 |
| ack max, ms | 449 | 466 | 385 | 360 | 353 | 389 | 449 to 360 |
| longest stall, ms | 444 | 441 | 350 | 346 | 355 | 361 | 441 to 355 |
| largest node's memory, MiB | 1,698 | 1,635 | 1,671 | 1,308 | 1,290 | 1,288 | 23% less |
| fixes retried | 10,017 | 15,119 | 5,086 | 0 | 0 | 0 | |
| fixes refused as late, of 18.85M | 0 | 1 | 0 | 2 | 1 | 0 | **worse** |
| seconds that the cores waited for their host | **7.7** | 0.3 | **6.3** | 0.9 | 0.3 | 0.5 | |

The slowest wait fell by 52%. New's worst run beats old's best for that wait, for healthy closes, for CPU and for
memory. That is not so for the acks or the stall: old's third run had the best p50 of all, and a better p99
than new's first. The acks cover all 75 s, pauses included.

**The host was busy in old's first and third runs,** while the cluster ran, which favours new. Old's second
run was quiet, and gave its median for the slowest wait. New's first run was slow throughout, though its cores
hardly waited. It used 19% more CPU time than new's second, and the peer below was slower in it too.

**All twelve pauses caught their slice in progress,** to judge by the waits. Each of those slices took at least
326 ms, which is more than the 300 ms of silence that ends a lead. No healthy close took over 262 ms.
Neither pause is the worst moment, which is just before the alerts are committed. We did not measure that here.

**What was checked.** No fix was unsent, invalid or in conflict. New passed `convoy verify` all three times:
22 slices, over 52M fixes and over 204,000 events. We did not run it on old, so **old's alerts are unchecked**.

Groups needed 60 s in place of 180, to shorten the warm-up, and `bench` checks planted convoys only under the
default settings. The runs are too short for the route model to learn much.

## `scan`

    convoy sim --preset peak -o peak.csv
    taskset -c 24 convoy scan peak.csv --threads 1        # and 24-31, with 8

All runs read one file, with 65.3M rows and 260 s of traffic. They ran alone, before each cluster run. The peer
is version 1.0.0 of the `dbscan` package of Wang, Gu and Shun, as in [scan.md](scan.md). It ran on the same cores
just after each of new's scans, on each of 2,000,522 vehicles' last row. Each of its figures is the median of
three calls.

| seconds | threads | runs | median | for 10 s of traffic |
|---|---|---|---|---|
| old | 1 | 31.8, 37.7, 30.6 | 31.8 | 1.22 |
| new | 1 | 40.5, 33.6, 33.3 | 33.6 | 1.29 |
| the peer | 1 | 4.30, 3.38, 3.31 | 3.38 | 3.38 |
| old | 8 | 5.74, 6.35, 6.51 | 6.35 | 0.24 |
| new | 8 | 7.88, 7.16, 6.82 | 7.16 | 0.28 |
| the peer | 8 | 0.86, 0.74, 0.78 | 0.78 | 0.78 |

With routes, new is 2.6 times as fast as the peer on one thread, and 2.8 on eight. The goal was 2.
Run by run, the ratios were 2.8, 2.6 and 2.6 on one thread, and 2.8, 2.7 and 3.0 on eight.

**New's `scan` is slower than old's.** On one thread its median is 6% worse, inside old's range. On eight it is
13% worse, and every new run was slower than every old one. New also scores routes, which took about 15% of
0.2.0's time. We did not run `--no-routes` this time, so we cannot say whether they explain the whole gap.

Every run gave 137,163 events. Their SHA-256 began with `31731b21d16b` in all six old scans, and `da54a3fa6307`
in all six new ones. These are the checksums of the two references, as checked for 0.2.0 below.

## The comparison for 0.2.0

This was commit `d6b1d13250487b547249ab4035bb136770f64e14`, with the same method on another machine of the same kind.
Every pause caught its slice. 0.2.0 passed `verify` all three times, in 44 to 48 s: 22 slices, 53M fixes and over
205,000 events. Old's did not finish in 80 s.

| | old, 1 | old, 2 | old, 3 | 0.2.0, 1 | 0.2.0, 2 | 0.2.0, 3 | medians |
|---|---|---|---|---|---|---|---|
| **slowest close to alert with a failure, ms** | 878 | 662 | 701 | 373 | 394 | 380 | **701 to 380** |
| paused 62 to 64 ms after the close | 878 | 662 | 701 | 373 | 394 | 341 | 701 to 373 |
| the next close, on two nodes | 236 | 211 | 203 | 168 | 185 | 172 | 211 to 172 |
| the close after its return | 208 | 163 | 190 | 137 | 140 | 129 | 190 to 137 |
| paused 33 to 37 ms after the close | 774 | 610 | 644 | 348 | 329 | 380 | 644 to 348 |
| the next close, if the run reached it | 230 | | 248 | | | 165 | |
| healthy closes, ms | 301, 250, 309 | 168, 185, 179 | 235, 184, 183 | 123, 125, 119 | 159, 149, 147 | 124, 121, 131 | 185 to 125 |
| points/s a core, healthy | 163,013 | 208,378 | 176,359 | 235,729 | 195,542 | 242,992 | 34% more |
| points/s a core, all 75 s | 185,845 | 220,719 | 189,558 | 242,883 | 215,283 | 250,772 | 28% more |
| ack p50, ms | 15 | 17 | 16 | 13 | 14 | 13 | 16 to 13 |
| ack p99, ms | 64 | 61 | 81 | 56 | 61 | 70 | 64 to 61 |
| ack max, ms | 388 | 384 | 378 | 362 | 393 | 360 | 384 to 362 |
| longest stall, ms | 350 | 367 | 352 | 353 | 373 | 354 | 352 to 354 |
| largest node's memory, MiB | 1,568 | 1,625 | 1,658 | 1,437 | 1,433 | 1,465 | 12% less |
| fixes retried | 5,223 | 4,979 | 15,051 | 0 | 0 | 0 | |
| fixes refused as late, of 18.85M | 0 | 0 | 0 | 0 | 1 | 1 | **worse** |

The slowest wait fell by 46%. In `scan`, 0.2.0 was 2.7 times as fast as the peer on one thread, and 2.9 on eight.

| seconds | threads | runs | median | for 10 s of traffic |
|---|---|---|---|---|
| old | 1 | 36.6, 31.9, 31.6 | 31.9 | 1.23 |
| 0.2.0 | 1 | 35.5, 36.0, 34.9 | 35.5 | 1.36 |
| 0.2.0, `--no-routes` | 1 | 29.5, 31.6, 30.6 | 30.6 | 1.18 |
| the peer | 1 | 3.77, 3.43, 4.05, 3.60, 3.71, 3.76 | 3.74 | 3.74 |
| old | 8 | 6.78, 7.35, 6.78 | 6.78 | 0.26 |
| 0.2.0 | 8 | 6.60, 7.21, 6.61 | 6.61 | 0.25 |
| 0.2.0, `--no-routes` | 8 | 5.43, 6.63, 5.61 | 5.61 | 0.22 |
| the peer | 8 | 0.71, 0.67, 0.81, 0.77, 0.75, 0.71 | 0.73 | 0.73 |

On one thread, 0.2.0 was 11% slower than old, and 15% slower than `f82608a`. The second gap is real, and mostly
in ingest. We ran the two at the same time, three times, on one thread each of a busy machine, with `--timings`:

| seconds | `f82608a` | 0.2.0 |
|---|---|---|
| in all | 35.9, 31.7, 31.4 | 40.5, 38.6, 33.8 |
| ingest | 9.2, 8.3, 8.3 | 12.4, 12.0, 10.7 |
| segments | 3.5, 2.9, 3.0 | 4.0, 3.6, 3.3 |
| routes | 4.9, 4.1, 4.5 | 5.6, 5.3, 4.7 |

We suspect the packing of fixes that let three machines hold [8M vehicles](eight-million.md), but did not bisect it.

**The checksums differed between the commits, and each equalled its own reference.** They were the same two as
above. In 22 events a coordinate differs by 0.0000001°, about a centimetre, and every other field is the same.
Each commit's `convoy reference` gave its own `scan`'s bytes, on this file and on one of 200,000 vehicles.
So the reference's rounding moved too. We did not bisect it.

## The first comparison, at `f82608a`

The method was that of 0.2.0, with three differences. Old's `bench` drove both builds, the pauses were at 150 and
75 ms, and `scan` ran during the cluster's warm-up. `verify` was not run. These are medians, with ranges.

| | old | `f82608a` |
|---|---|---|
| slowest close to alert with a failure, ms | 727 (629 to 976) | 588 (587 to 590) |
| paused 78 or 79 ms after the close, ms | 689 (629 to 795) | 588 (587 to 590) |
| healthy closes, ms | 205 (157 to 306) | 150 (136 to 169) |
| thousands of points/s a core, healthy | 175 (163 to 203) | 238 (220 to 239) |
| ack p50, ms | 13 (13 to 16) | **26** (26 to 27) |
| ack p99, ms | 59 (50 to 66) | **84** (76 to 88) |
| largest node's memory, MiB | 1,610 (1,562 to 1,616) | **2,077** (2,043 to 2,083) |
| `scan` on 1 thread, s | 33.1 (30.6 to 39.4) | 30.9 (29.9 to 31.0); 25.9 without routes |
| `scan` on 8 threads, s | 6.54 (6.42 to 7.40) | 5.92 (5.04 to 6.12); 5.06 without routes |

The peer took 3.46 s on one thread and 0.70 s on eight. The checksums were the same two as above.

The pause at 150 ms missed the newer build every time, since its alerts were already out. That is why the pauses
are now earlier. Acks and memory were worse than old's, and no longer are: see
[the tail of acknowledgements](acknowledgement-tail.md) and [eight million](eight-million.md).
