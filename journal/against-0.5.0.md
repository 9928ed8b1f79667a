# The work on cost, timed against 0.5.0

**The problem.** Each change to the [write path](write-path.md) and the [store](storing-in-bulk.md) was timed by its author, in short runs on a busy machine. Those promised a third less CPU. We needed to know what they add up to.

**Method.** `scripts/bench-capacity.py`, on a 32-core virtual machine that ran nothing else. `0e65cc6` and the newer commit ran in turn, three times each. The newer build made the load for both, by POST for 0.5.0.
The route model was empty. Several benchmarks ran side by side on separate cores, so they shared the caches and the disk.

## At `8b7e30e`

Runs took 7 minutes, with 2M vehicles. Their events were not compared with the reference's.

| | 0.5.0 | `8b7e30e` |
|---|---|---|
| ns a point | 3,879; 4,046; 4,659 | 3,425; 3,373; 3,946 |
| MiB a node, median | 1,395 | **1,672** |
| bytes written a fix and copy | 40 | 34 |
| acknowledgement, median and p99, ms | 11, 30 | **33, 86** |
| `scan` on one thread, million points/s, median | 1.06 | 1.12 (0.83 to 1.16) |

The ranges of CPU overlap, so the third was mostly noise and short runs. Memory had risen, which only one short run had hinted at.
With the coordinator killed, the slowest alert took 0.39 s, and the node was ready 6 to 10 s after its return.

**What failed.** We gave the runs a limit of 440 s, which cut off five of the six with 8M vehicles and a backlog. The one that ended, of `8b7e30e`, took 2,654 ns a point and 5,207 MiB.
It did not hold: one alert took 2.9 s, and the returning node was not ready after 29 s.

## At `8a880ded`

**Method.** A 32-core AMD EPYC virtual machine that ran nothing else; `cargo build --release --bin convoy`. The commits ran in turn, 0.5.0 first, three times each, with no untimed run. `8a880ded`'s `scripts/bench-capacity.py` and generator served both, with `--seed 5`, and `--post` for 0.5.0 (the newer one got a stream). Three nodes of two pinned cores, TLS, fsync, loopback. Three tests ran side by side, sharing caches and disk:
- (a) cores 0-9: `cost --warm-up-s 190 --healthy-s 60 --down-s 0`
- (b) cores 10-27: `cost --warm-up-s 190 --healthy-s 10 --down-s 20 --back-s 20`; `--verify` in the newer commit's third run only
- (c) cores 28-31: `scan` (65.3M rows)

| runs 1; 2; 3 | 0.5.0 | `8a880ded` | goal |
|---|---|---|---|
| (a) CPU, ns a point | 3,819; 5,048; 5,394 | 3,275; 4,453; 3,453 | a third: missed |
| (b) the same, over 10 s | 3,744; 4,937; 5,084 | 3,264; 4,064; 3,916 | |
| (a) MiB, largest node | 1,356; 1,357; 1,344 | 1,184; 1,173; 1,194 | half: missed (0.87) |
| (b) MiB, healthy | 1,281; 1,257; 1,238 | 1,090; 1,074; 1,077 | |
| (b) MiB, returned node | 1,530; 1,541; 1,554 | 1,170; 1,174; 1,142 | |
| (a) bytes written a fix and copy | 59.4; 68.8; 67.7 | 44.8; 44.7; 47.6 | half: missed (0.66) |
| (b) the same, over 10 s | 39.4; 39.3; 39.2 | 36.1; 36.2; 32.5 | |
| (a) ack p50/p99/max, ms | 10/17/82; 12/23/63; 13/29/79 | 30/74/178; 32/83/124; 29/73/106 | p99 100: met, but 3 times worse |
| (b) the same, with the kill | 10/22/283; 13/30/382; 13/32/532 | 31/80/162; 36/92/140; 32/82/150 | |
| (a) slowest alert, ms | 435; 496; 574 | 433; 707; 429 | |
| (b) slowest alert of the run, ms | 541; 533; 571 | 477; 574; 448 | 1 s: met |
| (b) the same, while the coordinator was down | 208; 289; 302 | 281; 306; 266 | |
| (b) returning node ready, s | 6.0; 6.9; 7.8 | 4.9; 6.6; 4.4 | |
| (c) scan, M points/s | 1.076; 0.820; 0.861 | 1.103; 0.840; 0.860 | 2.3: missed, no gain |
| the virtual CPUs' wait for the host, s | 0.4; 332; 25 | 0.4; 17; 2 | |

All 12 cluster runs held, with no fix late or given up. The one `verify` passed in 51 s: 25 slices, 58,119,116 fixes, 35,041 events, none of them of routes or pace. The other runs were not compared with the reference.

**How to read it.**
- The host got busy after the first pair, and 0.5.0 suffered more. So the CPU medians' ratio of 0.68 overstates, and the ranges overlap. Pairs give 0.86, 0.88, 0.64 in (a), and 0.87, 0.82, 0.77 in (b). **We take the one quiet pair: 14% less CPU.**
- Bytes written depend on the window: 0.66 in (a), 0.92 in (b). The runs above had 40 for 0.5.0 in a later window. The cause was not looked into; (a) is not shown to be a steady rate.
- Runs lasted about 250 s: the route model had not grown, and groups are reported only in the last slices, after the time in which the node was down. The slowest alerts of (b) came after its return.

## The same commit in a backlog

**No fleet that was tried holds, not even 6M.** 0.5.0 was NOT run (its runs exited at once, for lack of time), so this neither shows nor excludes a regression from its earlier 1.9 s at 8M.

**Method.** The same kind of machine and build. `bench-capacity.py backlog --seed 5 --vehicles N --warm-up-s 250 --healthy-s 30 --down-s 40 --back-s 60`, with the default `memory` of 6553MiB: 424 s of load, the route model not grown. Two clusters ran at a time, sharing caches and one disk, which may have slowed both:
1. 12M (cores 0-15) beside 8M (16-31)
2. 16M (0-19) beside 8M (20-31)
3. 6M (0-5, 26-31) beside 8M with `--verify` (6-31). The generators shared six cores; the nodes shared none.

The disk had 79 GiB free, and never under 42. Three at a time were not tried: an estimate, too high as it turned out, said that they would fill it.

| | 6M | 8M, runs 1; 2; 3 | 12M | 16M |
|---|---|---|---|---|
| holds | no | no; no; no | no | no |
| slices over 2 s | 1 | 1; 1; 1 | 12 | 17 |
| slowest alert, ms | 2,163 | 3,646; 3,646 (sic); 3,149 | 15,001 | 13,986 |
| slowest of the other slices, ms | 982 | 1,674; 1,558; 1,234 | 14,186 | 10,789 |
| slowest before any fault, ms | 714 | 971; 1,382; 936 | 3,187 | 9,226 |
| CPU, ns a point, healthy | 2,946 | 2,802; 3,269; 2,808 | (3,616) | (2,579) |
| busiest node's cores, healthy / one down | 0.74 / 1.04 | 1.07 / 1.24; 1.11 / 1.28; 0.94 / 1.29 | 1.82 / 1.80 | 1.77 / 1.81 |
| MiB, largest node, healthy | 3,255 | 4,908; 4,360; 4,293 | 6,238 | 6,202 |
| MiB, peak | 3,602 | 4,908; 4,818; 4,744 | 6,594 | 6,202 |
| bytes written a fix and copy | 41.1 | 38.9; 43.7; 43.3 | (39.9) | (32.0) |
| points/s taken | 750,537 | 1,001,536; 1,000,504; 1,000,509 | 782,105 of 1.5M | 585,179 of 2M |
| timely fixes late | 0 | 0; 0; 0 | 13,347,321 | 18,474,022 |
| all late fixes | 593,353 | 789,593; 790,951; 790,583 | 15,137,335 | 31,134,455 |
| fixes given up by the sender | 0 | 0; 0; 0 | 110,224,486 | 226,461,051 |
| retries | 143,401 | 731,061; 531,963; 291,086 | 91,536,005 | 209,140,935 |
| ack p50/p99/max, ms | 54/555/800 | 68/1,219/2,128; 67/1,398/2,140; 64/472/845 | 241/38,142/109,249 | 511/44,073/54,690 |
| returning node ready, s (goal 15 at 8M) | 18.4 | 27.9; 25.9; 25.1 | 34.2 | 29.9 |
| planted convoys | no fault | no fault | 11 missed | 16 missed, 7 reported twice, 4 near misses reported |

- Do not quote the figures in brackets: the script divides by the points offered, and these clusters were saturated. "Timely" means sent over a second before the close.
- At 6M and 8M, the only slice over 2 s is the one that closes 50 ms after the kill, in the middle of the backlog.
- 12M and 16M miss before any fault, near the limits of both CPU and memory. **Beyond capacity, throughput falls** below that of 8M.
- 16M's convoys reported twice and near misses may follow from the missing fixes. That run had no `verify`, so this is unchecked.
- `verify` ran only at 8M, run 3, and passed in 299 s on 20 cores: 44 slices, 411,791,083 fixes, 911,782 events, none of routes or pace.

## One pair in a backlog, at `2fcd4450`

**Method.** `bench-capacity.py backlog --seed 5 --vehicles 8000000 --warm-up-s 60 --healthy-s 20 --down-s 20 --back-s 20`. Each commit ran once, with two clusters.

| clusters 1; 2 | 0.5.0 | `2fcd4450` |
|---|---|---|
| the kill's slice, ms | 3,699; 3,662 | 3,389 (stream); 3,092 (POST) |
| CPU, ns a point | 3,591; 3,518 | 2,968; 3,027 |

0.5.0 misses 2 s in that slice too, and by more, so this pair shows no regression.
