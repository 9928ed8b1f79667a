# Half the cost: the new pipeline against 0.6.1

**The goal of half the CPU is missed: a point costs 0.65 of what it did.** 8M vehicles stayed within the target's times in three runs of three, and with 0.6.1 in none. 12M had every alert within 2 s in two runs of three.
No run was compared with the reference, so none is shown to *hold* in the full sense.

Those figures are of [the second measurement](#the-second-measurement), of `db858c1e`. The sections before it are of the first, in which `f4861230` reached 0.80.

## Method

Release 0.6.1 (`7fad8ab7`) and `f4861230` ran in turn, 0.6.1 first, three times each. No run was discarded. The machine was a virtual AMD EPYC with 32 cores and 128 GiB that ran nothing else, on a shared host.
Each commit used its own script and generator:

    cargo build --release --bin convoy
    run() {
        timeout --foreground 400 taskset -c "$2" scripts/bench-capacity.py backlog target/release/convoy \
            --vehicles "$1" --port "$3" --seed 23 --warm-up-s 250 --healthy-s 20 --down-s 20 --back-s 30
    }
    run 12000000 0-15 19900 & run 8000000 16-31 19800; wait

Three nodes have two pinned cores and 6,553 MiB each, with TLS and fsync. 40% of the fleet comes back from an outage of 40 s, and the coordinator is killed 50 ms before a close.
The two sizes ran at once, and shared the caches and one disk. So each 8M cluster had an overloaded neighbour, and 0.6.1's was the more overloaded. We also printed each phase as it ended, and the cluster's status at a timeout.

| runs 1; 2; 3 | 0.6.1 | `f4861230` |
|---|---|---|
| the virtual CPUs' wait for the host, s | **1,045**; 2; 47 | 1; 30; 2 |

The host disturbed 0.6.1's first run badly. It is in the tables, but do not count a gain against it.

## 8 million vehicles

| runs 1; 2; 3 | 0.6.1 | `f4861230` | goal |
|---|---|---|---|
| CPU a point, healthy, ns | 3,919; 3,021; 2,859 | 2,427; 2,294; 2,407 | half: **missed**, 0.80 by the medians |
| cores in use with one down, of 4 | 3.39; 2.83; 3.31 | 2.73; 3.18; 2.55 | |
| the same a point, ns (an estimate) | 2,420; 2,020; 2,370 | 1,950; 2,270; 1,820 | |
| resident bytes a vehicle, healthy, largest node | 571; 568; 571 | 493; 489; 492 | 400: **missed** |
| largest node at any time from then on, MiB | 5,540; 4,998; 5,327 | 4,481; 4,479; 4,414 | |
| slowest alert before the kill, ms | 1,491; 1,227; 1,097 | 999; 740; 942 | |
| the kill's slice, the slowest of every run, ms | 4,743; 3,112; 3,838 | 1,742; **2,848**; 1,967 | 2 s: **missed in one run**. 1 s: **missed** |
| the next slice, ms | 4,298; 1,225; 3,067 | 808; **2,094**; 945 | |
| acknowledgements, typical, ms | 91; 66; 72 | 68; 70; 66 | |
| at the 99th percentile, ms | 5,620; 1,208; 3,023 | 2,378; 4,657; 2,824 | to be reported |
| at most, ms | 9,683; 1,743; 4,719 | 4,276; **12,427**; 5,382 | |
| retries, millions | 1.60; 0.38; 0.93 | 0.83; 2.08; 0.58 | |
| timely fixes late, and fixes given up | none | none | none: met |
| the returning node is ready, s | over 29; 23.9; over 29 | 14.7; 14.9; 15.0 | 10: **missed** |
| within the target's times | no; no; no | yes; **no**; yes | |

The estimate divides by 28 million points: 20 s of the usual load, and the second half of the backlog. Only two copies work then, so it cannot be set beside the healthy figure.
In every run about 791,000 fixes were late that had not been sent a second before their close.

## 12 million vehicles

The timeout ended every run but the new commit's third. The others' alerts are from the last slices in the cluster's status or from the generator's last line, and their counts of fixes include the warm-up.

| runs 1; 2; 3 | 0.6.1 | `f4861230` | goal |
|---|---|---|---|
| cores in use, healthy, of 6 | 4.87; 4.99; 4.90 | 3.55; 3.68; 3.46 | |
| CPU a point, healthy, ns | not known: it did not take all points | 2,368; 2,452; 2,310 | |
| cores in use with one down, of 4 | 3.50; 3.76; 3.60 | 3.60; 3.70; 3.62 | |
| largest node, healthy, MiB | 6,142; 6,206; 6,205 | 5,607; 5,737; 5,682 | |
| the same in bytes a vehicle | | 490; 501; 497 | |
| largest node at any time from then on, MiB | 6,148; 6,763; 7,254 | 6,669; 6,767; 6,612 | the limit is 6,553 |
| slowest alert that we saw, s | 16.4; 15.2; 16.6 | 12.4; 15.2; 5.4 | 2 |
| fixes given up, millions | 248; 31; 39 | not known; 8.3; none | none |
| the returning node is ready, s | 23.3; over 29; over 29 | 25.5; 25.8; 23.4 | |
| holds | no; no; no | no; no; no | 12M: **missed** |

The one whole run was the best of the three. Its alerts took 0.8 to 1.4 s before the kill, **2.4 s in the kill's slice**, and then 2.9, 3.0, 3.4 and 5.4 s.
17,902 timely fixes were late, and 14.8 million were tried again. Acknowledgements took 234 ms typically, 7.6 s at the 99th percentile, and 13.7 s at most.

## How to read it

- **Three gains are clear,** with ranges that do not overlap: a fifth less CPU, 14% less memory, and a node that is ready in 15 s in place of 24 or more. The last two pairs, without the disturbed run, give 0.76 and 0.84 of the CPU.
- **The kill's slice takes half as long** by the medians, but has no margin: one run passed by 33 ms. The run that missed was the one in which the host made the new commit wait most. That may be the cause, but was not shown.
- **Acknowledgements in the burst are no better,** and their slowest was the new commit's.
- **At 12M, the trouble grows after the kill's slice.** The two survivors use 90% of their cores, and in every run a node passes its memory's limit while the third returns. Which of the two makes the later slices slow was not looked into.

## Not checked

- **The events were not compared with the reference.** `verify` takes about 300 s at 8M, and the time had run out. The planted convoys showed no fault in the seven runs that ended, but groups are only just being reported after 250 s.
- `f4861230` kept freed memory for longer near the limit, which was [then undone](beyond-capacity.md). That bears on 12M, whose nodes reached their limit, and not on 8M.
- The runs lasted six minutes, where the target asks for 30. The route model had not grown, and the healthy CPU is of only 20 s. The node was down for 20 s, against 40 s in the earlier figure of 26 s for its return.
- These goals were not measured here: 16M; the brief's load; dirty feeds, JSON and UUIDs; a single posted position; `scan`; senders that post in no special order; 1.5 and 2 times the fleet that holds; 1,000 nodes.

## The second measurement

0.6.1 and `db858c1e` ran in turn, 0.6.1 first, three times each, on the same kind of machine. No run was discarded. The seed was new, and the 12M generator had 16 cores in place of 10, which left 4 for the 8M one.

    cargo build --release --bin convoy
    run() {
        timeout --foreground 410 taskset -c "$2" scripts/bench-capacity.py backlog target/release/convoy \
            --vehicles "$1" --port "$3" --seed 31 --warm-up-s 250 --healthy-s 20 --down-s 20 --back-s 30
    }
    run 12000000 0-21 19900 & run 8000000 22-31 19800; wait

The third 12M run of `db858c1e` also had `--verify`, and a timeout of 860 s. **The timeout ended `verify` after about 470 s, with no result.**

| runs 1; 2; 3 | 0.6.1 | `db858c1e` |
|---|---|---|
| the virtual CPUs' wait for the host, s | 34; **170**; **161** | 11; **294**; 8 |

The host disturbed half of the runs. We have only each run's total, and not when in the run the waits fell.

### 8 million vehicles

| runs 1; 2; 3 | 0.6.1 | `db858c1e` | goal |
|---|---|---|---|
| CPU a point, healthy, ns | 3,546; 3,051; 2,917 | 2,119; 1,982; 1,896 | half: **missed**, 0.65 by the medians |
| cores in use with one down, of 4 | 3.63; 3.59; 3.08 | 2.38; 2.67; 1.88 | |
| largest node, healthy, MiB | 4,328; 4,328; 4,338 | 3,440; 3,347; 3,391 | |
| the same in bytes a vehicle | 567; 567; 569 | 451; 439; 444 | 400: **missed** |
| largest node after the kill, MiB | 5,435; 5,155; 5,670 | 3,962; 3,970; 3,820 | under 6,553: met |
| slowest alert, healthy, ms | 1,229; 969; 937 | 785; 766; 610 | |
| the kill's slice, ms | 4,255; 4,475; 3,848 | 1,303; 1,229; 808 | 2 s: met. 1 s: **missed in two runs** |
| the next slice, ms | 4,669; 6,104; 2,240 | 780; 655; 499 | |
| slowest alert from the restart on, ms | 1,287; 4,770; 1,263 | 644; 932; 630 | |
| slowest alert of the run, ms | 4,669; 6,104; 3,848 | 1,303; 1,229; 808 | 2 s: met |
| acknowledgements, typical, ms | 85; 117; 73 | 62; 69; 53 | |
| at the 99th percentile, ms | 3,174; 7,545; 2,966 | 1,573; 1,568; 745 | to be reported |
| at most, ms | 7,782; 16,548; 5,403 | 2,154; 2,855; 1,179 | |
| retries, millions | 1.37; 3.55; 0.79 | 0.59; 0.51; 0.09 | |
| timely fixes late, and fixes given up | none | none | none: met |
| the returning node is ready, s | 28.7; over 29; over 29 | 15.8; 20.1; 13.3 | 10: **missed** |
| within the target's times | no; no; no | yes; yes; yes | met |

In each run, 788,000 to 805,000 fixes were late that had not been sent a second before their close.

### 12 million vehicles

The timeout ended all three runs of 0.6.1 before they printed a figure. These are of `db858c1e`.

| | run 1 | run 2 | run 3 | goal |
|---|---|---|---|---|
| CPU a point, healthy, ns | 2,027 | 1,945 | 1,888 | 1,500: **missed** |
| cores in use, healthy, of 6 | 3.05 | 2.92 | 2.83 | |
| cores in use with one down, of 4 | 3.60 | 3.56 | 2.83 | |
| largest node, healthy, MiB | 5,058 | 5,073 | 5,117 | |
| the same in bytes a vehicle | 442 | 443 | 447 | 400: **missed** |
| largest node after the kill, MiB | 6,129 | 6,165 | 5,785 | under 6,553: met |
| slowest alert, healthy, ms | 1,260 | 1,146 | 945 | |
| the kill's slice, ms | 1,700 | 1,598 | 1,231 | 2 s: met. 1 s: **missed** |
| the next slice, ms | 1,529 | 1,443 | 771 | |
| the three slices after the restart, ms | 814; 1,184; 755 | 1,154; **2,436**; **3,888** | 822; 1,019; 908 | 2 s: **missed in one run** |
| acknowledgements, typical, ms | 78 | 125 | 61 | |
| at the 99th percentile, ms | 4,096 | 7,262 | 1,956 | to be reported |
| at most, ms | 8,016 | 14,115 | 6,566 | |
| retries, millions | 1.21 | 3.28 | 0.92 | |
| late fixes | 1,186,252 | 1,182,447 | 1,183,222 | |
| timely fixes among them | none | none | not known | none: met where known |
| fixes given up | none | none | none | none: met |
| the returning node is ready, s | 23.8 | over 29 | 20.0 | 10: **missed** |
| within the target's times | yes | **no** | its alerts were | 12M: **missed** |

The script prints its verdict after `verify`. So the third run's count of timely fixes that were late was lost, and so was its check of the planted convoys.

### What it shows

- **At 8M, these gains have ranges that do not overlap:** 35% less CPU, 22% less memory, a slowest alert of 1.2 s in place of 4.7, half the acknowledgements' 99th percentile, and a faster return. The three pairs give 0.60, 0.65 and 0.65 of the CPU.
- **12M is at the edge.** The kill's slice passed each time, and no node passed its limit. The one miss came while the third node returned, in the run in which the host made us wait most. That may be the cause, but was not shown, and the 8M cluster beside it passed.
- **The return is no faster than in the first measurement:** 13 to 20 s at 8M, against 15.
- **Part of the gain at 8M may come from the neighbour.** 0.6.1's 12M cluster was overloaded and the new one mostly was not, and they share the caches and the disk with the 8M cluster.

### Left unchecked

- **No run's events were compared with the reference.** We left `verify` too little time at 12M, and should have run it at 8M, where it takes about 300 s. The planted convoys showed no fault in the eight runs that printed a verdict.
- Later commits were not measured. One of them, `c167384d`, changes the rule for groups.
- The runs again lasted six minutes, with 20 s of healthy CPU and a node down for 20 s. 16M and the [other goals above](#not-checked) were not measured.

## One run with its events checked

`c167384d` ran alone on a 32-core machine, once, with 8M vehicles and `--seed 47 --warm-up-s 290 --healthy-s 20 --down-s 20 --back-s 30 --verify`. **It held:** `verify` passed, in 388 s, and no timely fix was late or given up.
The kill's slice was the slowest, at 1,071 ms. A point cost 1,773 ns, and the largest node had 3,384 MiB while healthy and 3,773 at most. Acknowledgements took 1.06 s at the 99th percentile, and the killed node was ready after 18.1 s.
The run lasted seven minutes, and the route model was nearly empty.
