# Release 0.7.0 beside 0.6.1 and 0.1.0

**At 8M vehicles, the slowest alert takes 1.0 s in place of 3.7, and a point costs 0.70 of 0.6.1's CPU.** The goal of half is missed, and so are most of the other goals for cost.
1,000 nodes carry 8M vehicles with no timely fix late, but one alert took 4.0 s when a paused coordinator woke.

The other measurements of this release are [thirty minutes](thirty-minutes.md), [nine machines](nine-machines.md) and [overload](beyond-capacity.md#where-the-cores-are-the-limit).

## Beside 0.6.1

0.6.1 (`7fad8ab7`) and `3d8a0a03` ran in turn, 0.6.1 first, three times each, with seeds 901 to 903. No run was discarded. Later fixes, such as [N978](bugs/N978-sender-hangs-with-a-thousand-nodes.md)'s to the sender, were not timed.
The machine was a virtual AMD EPYC with 32 cores and 128 GiB that ran nothing else. Its host was quiet: all CPUs together waited about 1 s or less in four runs, and 9 and 13 s in the two that also had [1,000 nodes](#the-second-attempt) afterwards.

Both were built with `cargo build --release --bin convoy`, which has no link-time optimization, and both used the new scripts. These four ran at once, so each had neighbours of its own build, and all shared the caches and one disk:

    taskset -c 0-9 scripts/bench-capacity.py backlog "$CONVOY" --vehicles 8000000 --port 10000 --seed "$SEED" \
        --warm-up-s 250 --healthy-s 20 --down-s 20 --back-s 30 &
    taskset -c 10-19 scripts/bench-capacity.py cost "$CONVOY" --port 10100 --seed "$SEED" \
        --warm-up-s 220 --healthy-s 30 --down-s 20 --back-s 20 --verify &
    for job in post-{csv,uuids,motion,dirty,json,json-iso} trackers traccar single-json; do
        taskset -c 20-29 scripts/bench-interfaces.py in "$CONVOY" --generator "$NEW" --vehicles 500000 --port 10200 --seed "$SEED" --only "$job"
    done &
    taskset -c 30-31 scripts/bench-capacity.py scan "$CONVOY" --generator "$NEW" --seed "$SEED" &

### 8 million vehicles, with the kill in a backlog

| runs 1; 2; 3 | 0.6.1 | 0.7.0 | goal |
|---|---|---|---|
| CPU a point, healthy, ns | 2,560; 2,528; 2,586 | 1,801; 1,833; 1,683 | half: **missed**, 0.70 by the medians |
| cores in use with one down, of 4 | 3.12; 2.98; 3.29 | 2.18; 2.36; 2.20 | |
| largest node, healthy, MiB | 4,247; 4,290; 4,305 | 3,297; 3,369; 3,406 | |
| the same in bytes a vehicle | 557; 562; 564 | 432; 442; 446 | 400: **missed** |
| largest node after the kill, MiB | 4,956; 4,755; 5,294 | 3,792; 3,876; 3,956 | |
| slowest alert before the kill, ms | 899; 876; 918 | 607; 624; 552 | |
| the kill's slice, the slowest of every run, ms | 3,709; 3,325; 3,779 | 1,090; 922; 956 | 2 s: met. 1 s: **missed in one run** |
| the next slice, ms | 1,799; 1,460; 2,758 | 467; 659; 590 | |
| acknowledgements, typical, ms | 67; 64; 73 | 53; 54; 54 | |
| at the 99th percentile, ms | 1,879; 1,397; 2,974 | 1,060; 964; 962 | |
| at most, ms | 2,939; 2,144; 5,464 | 1,492; 1,385; 1,509 | |
| retries, thousands | 669; 396; 600 | 144; 156; 110 | |
| timely fixes late, and fixes given up | none | none | none: met |
| the returning node is ready, s | 26.7; 20.9; 28.8 | 13.6; 14.1; 13.7 | 10: **missed** |

In each run about 790,000 fixes were late that had not been sent a second before their close. The planted convoys showed no fault. **These runs' events were not compared with the reference,** for lack of time.

[Last time](half-the-cost.md#the-second-measurement) the ratio of CPU was 0.65. Both builds are cheaper here, and 0.6.1 more so, which had an overloaded neighbour then. We trust today's figure more.

### The brief's load, with a kill

| runs 1; 2; 3 | 0.6.1 | 0.7.0 | goal |
|---|---|---|---|
| CPU a point, healthy, ns | 3,639; 3,505; 3,405 | 2,637; 2,508; 2,685 | 0.6: **missed**, 0.75 |
| largest node, healthy, MiB | 1,171; 1,166; 1,205 | 996; 1,001; 981 | |
| the kill's slice, ms | 388; 362; 386 | 343; 320; 338 | no worse: met |
| slowest alert, ms | 520; 418; 439 | 343; 360; 369 | |
| acknowledgements, typical, ms | 32; 31; 31 | **45; 32; 45** | |
| at the 99th percentile, ms | 84; 78; 79 | 76; 76; 75 | no worse: met |
| at most, ms | 140; 160; 143 | **188; 206; 224** | |
| fixes late or given up | none | none | |
| the returning node is ready, s | 6.2; 4.9; 4.9 | 3.2; 3.5; 2.9 | |
| `verify`, of 71M fixes and over 130,000 events | passed thrice | passed thrice | |

**The typical and the slowest acknowledgement got worse.** We did not look for the cause. The healthy 30 s include the slice in which the first groups are reported. Each `verify` ran beside the kill of the 8M cluster.

### Ways in, and `scan`

These are seconds of the three nodes' CPU. A body has 5,000 rows.

| runs 1; 2; 3 | 0.6.1 | 0.7.0 | by the medians | goal |
|---|---|---|---|---|
| 1.88M rows of CSV | 4.14; 2.72; 2.94 | 1.97; 1.80; 1.99 | 0.67 | |
| with UUIDs | 5.13; 3.22; 3.27 | 2.07; 2.18; 2.13 | 0.65 | 0.6: **missed** |
| with speed and heading | 4.54; 3.24; 3.40 | 2.15; 2.05; 2.30 | 0.63 | 0.6: **missed** |
| dirty | 4.63; 3.43; 3.40 | 2.04; 1.80; 1.86 | 0.54 | 0.6: met |
| JSON Lines | 4.52; 3.77; 3.37 | 2.00; 1.94; 2.00 | 0.53 | 0.6: met |
| with ISO times | 4.33; 4.01; 4.03 | 2.50; 1.99; 2.31 | 0.57 | 0.6: met |
| 60,000 OsmAnd requests | 5.52; 6.80; 6.89 | 5.59; 4.71; 5.01 | 84 µs each | 40 µs: **missed** |
| 60,000 from Traccar | 6.90; 8.07; 7.78 | 6.62; 6.12; 6.68 | 110 µs each | **missed** |
| 60,000 of one JSON object | 7.24; 8.44; 7.40 | 6.32; 6.45; 5.77 | 105 µs each | **missed** |
| `scan`, thousands of points/s | 1,034; 1,068; 1,052 | 1,485; 1,477; 1,516 | 1.41 times | twice: **missed** |

The jobs last 2 to 3 s on a new cluster, and end before any slice closes. So **"met" is of the way in alone,** and says nothing of what cleaning a dirty feed costs a slice. 0.6.1's first run of each body was far dearer than its others, and we do not know why.

## Beside 0.1.0

**At the brief's load, a core does 2.3 times as many points as in the first version,** by the medians. The slowest alert takes 0.46 s in place of 0.79, and a node needs 35% less memory.
**A typical acknowledgement is slower:** 29 ms in place of 16. Ingest now works in [waves](one-wave.md), which we take to be the cause.

0.1.0 (`d29cfed`) and `dd199e02` ran in turn, three times each, with seeds 701 to 703. No run was discarded. `dd199e02` lacks the release's last changes.

    WARM_UP_S=160 HEALTHY_S=30 PAUSES_MS='60 30' NODE_FLAGS='--duration-ms 90000' BENCH_FLAGS="--seed $SEED" \
        scripts/bench-small-machines BINARY

Our copy of the script used cores 8 to 13 for the nodes, and 14 to 21 for the generator. **The machine was busy:** compilers and other clusters used its other 18 cores and its one disk, and the load average was 45 to 73.
The coordinator was paused twice for 12 s, 33 to 66 ms after a close. Groups needed 90 s, so that the runs fitted their time.

| runs 1; 2; 3 | 0.1.0 | `dd199e02` |
|---|---|---|
| thousands of points/s a core, healthy | 158; 167; 144 | 392; 366; 360 |
| the same over all 75 s | 167; 194; 167 | 387; 361; 362 |
| slowest healthy alert, ms | 386; 291; 534 | 214; 197; 310 |
| slowest alert with a pause, ms | 780; 789; 849 | 412; 489; 463 |
| acknowledgements, typical, ms | 16; 16; 17 | **29; 30; 29** |
| at the 99th percentile, ms | 520; 71; 223 | 82; 84; 86 |
| at most, ms | 784; 380; 457 | **655; 658; 592** |
| longest stall, ms | 397; 382; 412 | 101; 113; 111 |
| largest node, MiB | 1,689; 1,626; 1,679 | 1,057; 1,092; 1,103 |
| fixes late, of 18.9M | 18; 0; 0 | 0; 1; 2 |
| fixes sent again, thousands | 10; 5; 11 | **35; 37; 32** |
| seconds that the nodes' six cores waited for their host | 5; 3; **57** | 2; 3; 17 |

Each build was driven by its own `bench`, so the figures include the changes to the client. Three things favour 0.1.0. Its generator's IDs are shorter, it scores no routes and judges a slice only once,
and `dd199e02` was built with incremental compilation, which optimizes less. The host's waits favour the new build. Neither build's events were compared with the reference here.

## 1,000 nodes at eight million vehicles

### The first attempt found a hang

**No run gave the figure that we were after.** 0.6.1 fell behind the load in all three. With `dd199e02`, the generator hung within seconds in all three, which was a new bug in the sender.

The two ran in turn, 0.6.1 first, on a machine of 32 cores and 128 GiB that ran nothing else. Both used the script of `dd199e02`, and their own generator:

    timeout --signal INT 430 scripts/bench-large.py target/release/convoy --vehicles 8000000 --calm-s 230 --coordinator "$FAULT"

| build, fault | the nodes' cores before any fault | millions of fixes: saved; late; given up | outcome | the CPUs' wait for the host, s |
|---|---|---|---|---|
| 0.6.1, pause | 17.9 | 240; 8.2; 45 | alerts took up to 6.0 s before any fault, and 7.4 s after. Two of 30 planted convoys were missed | 5 |
| `dd199e02`, pause | 1.9 | 0.6; 0; not known | the generator hung | 2 |
| 0.6.1, cut | 31.1 | 153; 1.1; 143 | timed out, with 12.7M fixes still waiting | 465 |
| `dd199e02`, cut | 2.2 | 0.5; 0; not known | the generator hung | 14 |
| 0.6.1, pause | 15.1 | 259; 2.5; 41 | timed out, with 6.3M waiting | 293 |
| `dd199e02`, pause, with `--verify` and a timeout of 671 s | 2.0 | 0.3; 0; not known | the generator hung | 1,693 |

**The hang.** Since senders [deal rows to leaders](senders-deal.md), each connection that had room looked through all connections for each waiting part. With 1,000 URLs, one such round outlasted the run. That is [N978](bugs/N978-sender-hangs-with-a-thousand-nodes.md), which is fixed.
We had tried the command first, but with 24 nodes and 20,000 vehicles, where nothing is dealt.

**0.6.1's runs are far worse than its one earlier run** at this size, which is not in this journal, and had 3,897 timely fixes late. We do not have that run's options. Here a request had 100 fixes, which makes 10,000 requests a second, each for most of the shards.
In the run that ended, a typical acknowledgement took 28 s. We did not find out whether the one sender or the nodes were the limit.

### The second attempt

`3d8a0a03` still had the hang, so our copy of the script gave `bench` the option `--any-node`, which avoids it. Requests had 1,000 fixes. **So these runs cannot be set beside 0.6.1's.** Each fault ran once, alone on the machine.

    scripts/bench-large.py target/release/convoy --vehicles 8000000 --batch 1000 --calm-s 220 --coordinator pause
    scripts/bench-large.py target/release/convoy --vehicles 8000000 --batch 1000 --calm-s 100 --coordinator cut

| | pause | cut, with TLS |
|---|---|---|
| the nodes' cores before any fault | 9.0 | 11.8 |
| slowest alert before any fault, ms | 355 | 455 |
| the four slices from a machine's death, ms | 645; 1,243; 1,907; 874 | 668; 384; 316; 328 |
| the two while the coordinator is away, ms | 1,528; 567 | 1,796; 348 |
| the two from its return, ms | **4,044**; 479 | 419; 393 |
| fixes saved, millions | 271 | 151 |
| fixes late or given up | none | none |
| acknowledgements: typical; 99th percentile; at most, ms | 161; 336; 3,715 | 186; 343; 3,670 |

**The goal of 2 s is missed by the slice that closes 50 ms after the paused coordinator wakes.** We kept no logs of it, and do not know the cause. That is [K26](bugs/K26-many-nodes-on-few-machines.md).
The cut met the goal, but its run ended before any group was reported, so its slices were lighter. Neither run's events were compared with the reference.
