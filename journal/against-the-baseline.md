# Against the baseline

## 0.5.0 against 0.4.0

Two commits of 0.5.0 were timed by one method, each in turn with 0.4.0. The later one comes first.

### At `0555802`

**Old** is release 0.4.0, commit `f244cfc`. **New** is commit `0555802`, which has the thread pool of [F540](bugs/F540-idle-threads-yield-their-turn.md). Later fixes were not timed.
The commands, load and order were [those below](#at-45a2a81), on a fresh virtual machine with 32 AMD EPYC cores. Nothing was tuned. These are all the runs of this pair.

No median of new's is worse than old's worst run, but **the medians favour new: the host was busy in two runs of old, and in one of new.**
**In the quiet runs, new did 5 to 10% fewer points/s a core. It also had the slowest alert of all, 521 ms,** in its busy run.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 | medians |
|---|---|---|---|---|---|---|---|
| seconds that all cores waited for their host | 38.9 | 77.1 | 0.5 | 28.4 | 0.3 | 0.4 | |
| **slowest close to alert with a failure, ms** | 425 | 386 | 419 | 521 | 366 | 392 | 419 to 392 |
| paused 62 to 65 ms after the close | 425 | 386 | 419 | 521 | 366 | 392 | 419 to 392 |
| the next close, on two nodes | 245 | 233 | 164 | 262 | 181 | 233 | 233 to 233 |
| the close after its return | 245 | 154 | 135 | 198 | 151 | 197 | 154 to 197 |
| paused 33 to 35 ms after the close | 418 | 329 | 328 | 392 | 362 | 383 | 329 to 383 |
| the next close, if the run reached it | | 208 | 200 | 224 | | 225 | |
| healthy closes, ms | 119, 182, 194 | 187, 182, 200 | 148, 136, 147 | 257, 197, 182 | 165, 149, 158 | 180, 160, 177 | 182 to 177 |
| points/s a core, healthy | 211,955 | 205,145 | 254,978 | 189,710 | 241,785 | 229,599 | 8% more |
| points/s a core, all 75 s | 214,146 | 226,269 | 268,654 | 200,684 | 255,779 | 239,561 | 6% more |
| ack p50, ms | 13 | 12 | 11 | 13 | 11 | 11 | 12 to 11 |
| ack p99, ms | 44 | 35 | 31 | 39 | 31 | 43 | 35 to 39 |
| ack max, ms | 343 | 402 | 403 | 362 | 342 | 336 | 402 to 342 |
| longest stall, ms | 339 | 355 | 362 | 341 | 345 | 333 | 355 to 341 |
| largest node's memory, MiB | 1,479 | 1,504 | 1,472 | 1,431 | 1,446 | 1,447 | 1,479 to 1,446 |
| fixes refused as late, of 18.85M | 0 | 1 | 0 | 1 | 1 | 0 | |
| planted convoys, each reported once | 27 | 27 | 28 | 27 | 27 | 27 | |
| near misses, none reported | 16 | 16 | 16 | 16 | 16 | 16 | |
| `scan` on 1 thread, s | 67.2 | 57.9 | 52.1 | 67.9 | 52.0 | 55.0 | 57.9 to 55.0 |
| `scan` on 8 threads, s | 10.62 | 9.49 | 9.86 | 10.21 | 8.64 | 10.65 | 9.86 to 10.21 |

**Against `45a2a81`.** The two commits did not run in turn, and old itself was slower this time: its quiet run did 255,000 points/s a core, against 275,000.
So each is set against the quiet run of old on its own machine. That rests on five runs, and shows no clear change.

| quiet runs only | `45a2a81`, one run | `0555802`, two runs |
|---|---|---|
| points/s a core, healthy | 3% fewer | 5% and 10% fewer |
| points/s a core, all 75 s | 13% fewer | 5% and 11% fewer |
| median healthy close, ms | 150 against 146 | 158 and 177 against 147 |
| slowest close to alert with a failure, ms | 416 against 389 | 366 and 392 against 419 |
| `scan` on 1 thread | 14% longer | the same, and 5% longer |

The 14% by which `45a2a81`'s slowest alert came later did not show again: old's own median went from 363 to 419 ms.

**What was checked.** No fix was unsent, retried, invalid or in conflict. Old's six scans gave the same count and checksum as before.
New's gave 134,289 events, whose SHA-256 began with `6003da5f1130`. We compared nothing with the reference. What the runs below do not show, these do not either.

### At `45a2a81`

**Old** is release 0.4.0, commit `f244cfc`. **New** is commit `45a2a81`. It lacks the later fixes of 0.5.0, among them `f97112f`, to the sender.
This release only fixes faults, and nothing was tuned for these runs. **New's slowest alert after a failure comes 14% later: 414 ms against 363.**
Its healthy alerts, CPU and `scan` on one thread are 3 to 8% worse, which three runs cannot tell from noise.

    cargo build --release -p convoy
    WARM_UP_S=260 HEALTHY_S=30 PAUSES_MS='60 30' GENERATOR_CORES=6-19 BENCH_FLAGS='--body csv' \
        scripts/bench-small-machines target/release/convoy

    convoy sim --preset peak -o peak.csv                  # once, by old
    taskset -c 24 convoy scan peak.csv --threads 1        # and 24-31, with 8

They ran in turn, old first, three times each, on one virtual machine with 32 AMD EPYC cores that had no other work. Its host had other tenants.
Three new nodes had TLS and two pinned cores each, and shared one disk and loopback. Each build had its own default rule, and was driven by its own `bench`.
The load was 2M vehicles and 251,000 points/s. Each run measured 75 s, in which the coordinator was paused twice for 12 s.
The scans read one file of 65.3M rows, on spare cores in the first 80 s of the warm-up. These are all the runs of this pair.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 | medians |
|---|---|---|---|---|---|---|---|
| **slowest close to alert with a failure, ms** | 345 | 363 | 389 | 416 | 409 | 414 | 363 to 414, **worse** |
| paused 62 to 66 ms after the close | 340 | 363 | 389 | 416 | 409 | 414 | 363 to 414, **worse** |
| the next close, on two nodes | 208 | 156 | 174 | 212 | 169 | 213 | 174 to 212, **worse** |
| the close after its return | 156 | 158 | 160 | 195 | 139 | 164 | 158 to 164, **worse** |
| paused 32 or 33 ms after the close | 345 | 332 | 326 | 371 | 324 | 358 | 332 to 358, **worse** |
| the next close, if the run reached it | | 158 | 185 | 194 | | 199 | |
| healthy closes, ms | 143, 184, 135 | 123, 126, 140 | 148, 146, 133 | 150, 150, 167 | 132, 156, 176 | 145, 161, 151 | 140 to 151 |
| points/s a core, healthy | 228,794 | 282,075 | 274,690 | 266,863 | 260,066 | 233,277 | 5% fewer |
| points/s a core, all 75 s | 243,650 | 264,994 | 292,115 | 254,970 | 263,658 | 238,815 | 4% fewer |
| ack p50, ms | 12 | 10 | 10 | 10 | 10 | 11 | 10 to 10 |
| ack p99, ms | 36 | 39 | 21 | 40 | 29 | 39 | 36 to 39 |
| ack max, ms | 345 | 334 | 332 | 344 | 340 | 347 | 334 to 344 |
| longest stall, ms | 329 | 344 | 329 | 344 | 332 | 332 | 329 to 332 |
| largest node's memory, MiB | 1,455 | 1,442 | 1,451 | 1,453 | 1,450 | 1,460 | 1,451 to 1,453 |
| fixes refused as late, of 18.85M | 0 | 0 | 1 | 0 | 0 | 1 | |
| planted convoys, each reported once | 26 | 27 | 27 | 28 | 28 | 27 | |
| near misses, none reported | 16 | 17 | 17 | 16 | 15 | 16 | |
| `scan` on 1 thread, s | 54.5 | 55.7 | 49.7 | 56.6 | 56.2 | 54.8 | 54.5 to 56.2, **worse** |
| `scan` on 8 threads, s | 10.21 | 10.01 | 8.99 | 9.44 | 10.77 | 9.74 | 10.01 to 9.74 |
| seconds that all cores waited for their host | 36.0 | 15.3 | 0.2 | 2.2 | 14.4 | 39.2 | |

**Worse** marks a median of new's that lies outside old's range. Only in the first two rows is every run of new worse than every run of old.
We did not look for the fix that causes that.

**The host was busy in four runs, two of each build,** and each build's worst CPU figure came with its longest wait for the host.
So the medians may hide a cost. Between the two quiet runs, old 3 and new 1, new did 3% fewer points/s a core when healthy and 13% fewer over all 75 s.
Its `scan` took 14% longer on one thread, and 5% on eight.

**What was checked.** No fix was unsent, retried, invalid or in conflict. The script does not print whether the two late fixes had been sent in time.
We did not run `convoy verify`. Old's six scans gave 135,102 events, whose SHA-256 began with `adfe8dda0388`, and new's 134,175, with `8e0f35375067`.
The rules differ between the releases. We compared neither checksum with its reference's.

**What these runs do not show.** They are too short for the route model to learn much, so they understate what routes cost, and new's route scoring
is [dearer](performance-0.5.0.md#what-050s-fixes-cost). We killed no node, and made no burst. The separate small machines of [0.4.0's figures](performance-0.5.0.md#the-full-load-on-three-small-machines)
were not available. There, over 30 minutes, 0.4.0 did 174,000 points/s a core, against 275,000 here, so neither set of figures stands for the other.

## 0.4.0 against 0.3.0 and 0.1.0

Here 0.4.0 is commit `968a6c8`, 0.3.0 is `3fd630a`, and 0.1.0 is `d29cfed`. Later changes in 0.4.0 were not timed.
**0.4.0 spends less CPU than 0.3.0 and acknowledges sooner. Its alerts are no faster after a failure, and under its default
rule they are slower when healthy.** That rule judges each slice twice. "Old rule" means 0.4.0 with
`--rejudge-slices 0 --linger-slices 0 --warning-slices 0`.

    WARM_UP_S=150 HEALTHY_S=30 PAUSES_MS='60 30' NODE_FLAGS='--duration-ms 60000' BENCH_FLAGS='--body csv' \
        scripts/bench-small-machines BINARY GENERATOR

Each cluster had three nodes with TLS and two pinned cores each, on a virtual machine with 32 AMD EPYC cores. Several
clusters ran side by side and shared one disk, so our copy of the script shifted each one's cores. The load was 2M vehicles
with long IDs, at 251,000 points/s as CSV. Each run measured 75 s, in which the coordinator was paused twice for 12 s,
33 to 68 ms after a close. We did not kill it. The runs are too short for the route model to learn much.

0.4.0's `bench` drove 0.3.0 and 0.4.0. 0.1.0 was driven by its own, patched to make the long IDs, so its figures include its
older client. With 20,000 vehicles, the two generators wrote the same bytes.

### With groups of 60 s

Rounds alternated three times: 0.3.0 beside 0.1.0, and then 0.4.0 beside the old rule. Each cell has the three runs in order,
with the median in bold. **This duration was a poor choice for 0.4.0:** under eight slices, one reducer does all the work.
So we [repeated the main pair](#with-groups-of-90-s).

| | 0.1.0 | 0.3.0 | 0.4.0 | old rule |
|---|---|---|---|---|
| slowest close to alert with a failure, ms | 807, **737**, 692 | **376**, 344, 396 | 356, **377**, 396 | 382, 401, **399** |
| nine healthy closes: median (range), ms | **250** (211 to 466) | **152** (114 to 177) | **176** (148 to 195) | **132** (119 to 145) |
| thousands of points/s a core, healthy | 128, **143**, 145 | 191, **199**, 210 | 266, 279, **275** | 285, 297, **291** |
| ack p50, ms | **17**, 16, 17 | **15**, 15, 15 | **10**, 10, 11 | **10**, 10, 11 |
| ack p99, ms | **70**, 93, 60 | **48**, 62, 48 | **36**, 32, 54 | 35, **39**, 44 |
| largest node's memory, MiB | 1,727, 1,814, **1,738** | **1,319**, 1,361, 1,305 | 1,454, **1,422**, 1,396 | 1,372, **1,399**, 1,404 |
| a new, idle node over 5 s, % of a core | 7.4, **6.2**, 4.8 | 7.6, **6.7**, 5.1 | 3.1, 3.4, **3.2** | 3.5, 2.9, **3.3** |
| fixes refused as late, of 18.85M | 0, 2, 0 | 0, 2, 0 | 1, 0, 0 | 2, 0, 0 |
| `scan` on 1 thread, s | 52.0, **44.3**, 35.4 | **50.2**, 50.4, 39.0 | 50.7, **53.0**, 55.4 | 42.0, **43.3**, 44.4 |
| `scan` on 8 threads, s | 8.06, 14.49, **8.47** | 7.81, 11.56, **7.85** | 9.17, **9.75**, 9.90 | 8.02, **7.89**, 7.68 |
| seconds that all cores waited for their host | 7, 355, 1 | the same | 52, 7, 10 | the same |

All twelve clusters passed their own release's `convoy verify`, which met no route or pace event. `bench` does not check planted
convoys at this duration. `scan` read 0.4.0's `sim --preset peak` on spare cores during the clusters' warm-up, so it is noisy.
Each column's six scans had one checksum, which we did not compare with the reference's.
**The host was busy in the older releases' second round,** which favours 0.4.0.

### With groups of 90 s

These runs had `--duration-ms 90000` and `WARM_UP_S=180`, on another machine of the same kind, whose host was quiet.
Three clusters ran at once, in two rounds: 0.3.0, 0.4.0 and 0.3.0, and then each on the other's cores.
**Their answers were not checked,** for lack of time. Each had about 10,400 events a slice, and one late fix.

| | 0.3.0 | 0.4.0 | medians |
|---|---|---|---|
| slowest close to alert with a failure, ms | 412, 352, **373** | 403, **384**, 382 | within 0.3.0's range |
| nine healthy closes: median (range), ms | **135** (119 to 157) | **163** (146 to 321) | 21% worse |
| thousands of points/s a core, healthy | **222**, 223, 220 | **262**, 261, 265 | 18% more |
| ack p50, ms | **15**, 15, 15 | **10**, 10, 11 | a third less |
| ack p99, ms | **100**, 114, 70 | 65, 60, **61** | 39% less |
| largest node's memory, MiB | 1,388, 1,424, **1,391** | 1,494, 1,407, **1,419** | within 0.3.0's range |

The gain in CPU was 38% in the first set and 18% here. We trust the smaller, since both releases ran at the same time.

## 0.3.0 against 0.1.0

**Old** is `v0.1.0`, commit `d29cfed48e28c17e09b9113d884bb46d452ee7d0`. **New** is commit
`3d9b2deddb80f6805c298e05fcc48f95e51dc8ee`. Two changes came later in 0.3.0: `b59baa0`, to which nodes are left out
when a machine has several, and `08ecb88`, which removes a second way to fold groups. New also scores routes; old does not.
They ran in turn, three times each, on one virtual machine with 32 AMD EPYC cores and 125 GiB that had
no other work. These are all the runs of this pair.

### The cluster

    WARM_UP_S=140 HEALTHY_S=30 PAUSES_MS='60 30' GENERATOR_CORES=6-15 NODE_FLAGS='--duration-ms 60000' \
        scripts/bench-small-machines BINARY        # for new, also BENCH_FLAGS=--verify

Three nodes had TLS and two pinned cores each, and shared one disk and loopback. The load was 2M vehicles
and 251,000 points/s, with about 11,000 events a slice (up to 17,600 in a run's first). Each run measured 75 s:
three healthy closes, then four or five more, during which the coordinator was paused twice for 12 s.

New's script ran both builds. Each was driven by its own `bench`, since neither client can read the other's
status. So the figures include the changes to the client, such as its compressed feed.

| | old 1 | old 2 | old 3 | new 1 | new 2 | new 3 | medians |
|---|---|---|---|---|---|---|---|
| **slowest close to alert with a failure, ms** | 1,013 | 625 | 659 | 360 | 386 | 404 | **659 to 386** |
| paused 63 or 64 ms after the close | 1,013 | 625 | 618 | 360 | 386 | 404 | 625 to 386 |
| the next close, on two nodes | 238 | 187 | 202 | 144 | 141 | 162 | 202 to 144 |
| the close after its return | 216 | 158 | 201 | 121 | 111 | 128 | 201 to 121 |
| paused 33 ms after the close | 755 | 609 | 659 | 327 | 384 | 336 | 659 to 336 |
| the next close, if the run reached it | | | 220 | 150 | 141 | 154 | |
| healthy closes, ms | 338, 190, 289 | 182, 163, 189 | 192, 163, 166 | 123, 115, 106 | 133, 131, 99 | 135, 119, 114 | 189 to 119 |
| points/s a core, healthy | 167,348 | 206,229 | 211,232 | 242,202 | 222,663 | 226,638 | 10% more |
| points/s a core, all 75 s | 175,846 | 224,935 | 227,127 | 252,906 | 242,673 | 239,997 | 8% more |
| ack p50, ms | 15 | 15 | 13 | 13 | 14 | 14 | 15 to 14 |
| ack p99, ms | 59 | 46 | 50 | 45 | 51 | 47 | 50 to 47 |
| ack max, ms | 398 | 366 | 366 | 372 | 361 | 370 | 366 to 370, **worse** |
| longest stall, ms | 361 | 322 | 345 | 357 | 363 | 350 | 345 to 357, **worse** |
| largest node's memory, MiB | 1,576 | 1,614 | 1,616 | 1,344 | 1,268 | 1,312 | 19% less |
| fixes retried | 14,792 | 5,070 | 5,041 | 0 | 0 | 0 | |
| fixes refused as late, of 18.85M | 0 | 1 | 0 | 0 | 1 | 0 | |
| seconds that the cores waited for their host | **3.1** | 0.3 | 1.1 | 1.0 | 0.4 | 0.4 | |

The slowest wait fell by 41%. New's worst run beats old's best for that wait, for healthy closes, for CPU and for
memory. **The acks and the stall show no gain:** each of new's medians lies inside old's range.
The acks cover all 75 s, pauses included.

**Old's first run was slow throughout,** in `scan` too, and its cores waited longest for their host. It sets none of
old's medians for the waits or for CPU.

**The gain in CPU is smaller than in the [earlier pairs](#earlier-pairs),** where it was 29 to 36%. Old did
206,000 points/s a core here, and 166,000 to 176,000 there. New's 227,000 is among the earlier builds' figures.

**All twelve pauses caught their slice in progress,** to judge by the waits. Each of those slices took at least
327 ms in new, whose healthy closes took at most 135. In old they took at least 609 ms, against at most 338.
Neither pause is the worst moment, which is just before the alerts are committed. We did not measure that here.

**What was checked.** No fix was unsent, invalid or in conflict. New passed `convoy verify` all three times:
22 slices, over 52M fixes and over 205,000 events. We did not run it on old, so **old's alerts are unchecked**.

Groups needed 60 s in place of 180, to shorten the warm-up, and `bench` checks planted convoys only under the
default settings. The runs are too short for the route model to learn much, so they understate what routes cost.

### `scan`

    convoy sim --preset peak -o peak.csv
    taskset -c 24 convoy scan peak.csv --threads 1        # and 24-31, with 8

All runs read one file, with 65.3M rows and 260 s of traffic. They ran alone, before each cluster run. The peer
is version 1.0.0 of the `dbscan` package of Wang, Gu and Shun, as in [scan.md](scan.md). It ran on the same cores
just after each of new's scans, on each of 2,000,522 vehicles' last row. Each of its figures is the median of
three calls.

| seconds | threads | runs | median | for 10 s of traffic |
|---|---|---|---|---|
| old | 1 | 36.9, 29.0, 30.0 | 30.0 | 1.15 |
| new | 1 | 35.6, 35.5, 34.5 | 35.5, **worse** | 1.37 |
| the peer | 1 | 3.42, 3.88, 3.64 | 3.64 | 3.64 |
| old | 8 | 6.72, 6.09, 6.64 | 6.64 | 0.26 |
| new | 8 | 6.12, 6.94, 7.06 | 6.94, **worse** | 0.27 |
| the peer | 8 | 0.66, 0.70, 0.70 | 0.70 | 0.70 |

With routes, new is 2.7 times as fast as the peer on one thread, and 2.6 on eight. The goal was 2.
Run by run, the ratios were 2.5, 2.8 and 2.7 on one thread, and 2.8, 2.6 and 2.6 on eight.

**New's `scan` is slower than old's,** by 18% on one thread and 4% on eight. New won only the first pair, against
old's slow run. New also scores routes, which took about 15% of 0.2.0's time. We did not run `--no-routes`
this time, so we cannot say whether they explain the whole gap.

Every run gave 137,163 events. Their SHA-256 began with `31731b21d16b` in all six old scans, and `da54a3fa6307`
in all six new ones, as in every earlier pair. **Each is its own reference's checksum,** as checked at 0.2.0 on
this file. In 22 events a coordinate differs by 0.0000001°, about a centimetre, and every other field is the same.
So the reference's rounding moved too. We did not bisect it.

### Earlier pairs

Old was compared with three earlier commits, each time on another machine of the same kind, in three alternating
runs. These are medians, with ranges. **Bold** is worse than the old beside it.

| | old | `f82608a` | old | 0.2.0 (`d6b1d13`) | old | `c675a3d` |
|---|---|---|---|---|---|---|
| slowest wait with a failure, ms | 727 (629 to 976) | 588 (587 to 590) | 701 (662 to 878) | 380 (373 to 394) | 771 (713 to 948) | 371 (358 to 397) |
| healthy closes, ms | 205 (157 to 306) | 150 (136 to 169) | 185 (168 to 309) | 125 (119 to 159) | 206 (185 to 262) | 126 (115 to 153) |
| thousands of points/s a core, healthy | 175 (163 to 203) | 238 (220 to 239) | 176 (163 to 208) | 236 (196 to 243) | 166 (159 to 173) | 215 (185 to 221) |
| ack p50, ms | 13 (13 to 16) | **26** (26 to 27) | 16 (15 to 17) | 13 (13 to 14) | 16 (10 to 17) | 14 (13 to 15) |
| ack p99, ms | 59 (50 to 66) | **84** (76 to 88) | 64 (61 to 81) | 61 (56 to 70) | 90 (60 to 94) | 45 (43 to 71) |
| largest node's memory, MiB | 1,610 (1,562 to 1,616) | **2,077** (2,043 to 2,083) | 1,625 (1,568 to 1,658) | 1,437 (1,433 to 1,465) | 1,671 (1,635 to 1,698) | 1,290 (1,288 to 1,308) |
| fixes refused as late, in all three runs | | | 0 | **2** | 1 | **3** |
| `scan` on 1 thread, s | 33.1 (30.6 to 39.4) | 30.9 (29.9 to 31.0) | 31.9 (31.6 to 36.6) | **35.5** (34.9 to 36.0) | 31.8 (30.6 to 37.7) | **33.6** (33.3 to 40.5) |
| `scan` on 8 threads, s | 6.54 (6.42 to 7.40) | 5.92 (5.04 to 6.12) | 6.78 (6.78 to 7.35) | 6.61 (6.60 to 7.21) | 6.35 (5.74 to 6.51) | **7.16** (6.82 to 7.88) |
| `scan --no-routes` on 1 and 8, s | | 25.9, 5.06 | | 30.6, 5.61 | | |
| the peer on 1 and 8, s | | 3.46, 0.70 | | 3.74, 0.73 | | 3.38, 0.78 |

**At `f82608a`** the method differed. Old's `bench` drove both builds, `scan` ran during the cluster's warm-up, and
`verify` was not run. The pauses were at 150 and 75 ms, and the first missed the newer build every time, since its
alerts were already out. That is why the pauses are now earlier. For the cure of its acks and memory, see
[the tail of acknowledgements](acknowledgement-tail.md) and [eight million](eight-million.md).

**0.2.0** passed `verify` all three times, in 44 to 48 s. Old's did not finish in 80 s. On one thread, its `scan` was
15% slower than `f82608a`'s, mostly in ingest. Run side by side on a busy machine, ingest took 9.2, 8.3 and 8.3 s
before, and 12.4, 12.0 and 10.7 s after. We suspect the packing of fixes that let three machines hold
[8M vehicles](eight-million.md), but did not bisect it.

**`c675a3d`** passed `verify` all three times. The host was busy in two of old's runs, whose cores waited 7.7 and
6.3 s for it. That favoured the newer build.
