# A large slice's alerts go before new fixes

**The hold was [taken back](experiments/hold-fixes-for-alerts.patch).** It had one good run and one with an acknowledgement after 27 s, and none was compared with the reference.

**The problem.** When the coordinator dies in a carrier's backlog, the next slice took [3.1 to 3.6 s at 8M vehicles](against-0.5.0.md).

**Where the time went.** We profiled 5M vehicles. The death was noticed within 30 ms, the hedge began within 40, and a new coordinator within 140.
But for the next 3 s, detection mostly had under 40% of the survivors' cores. Parsing, judging and storing the backlog took the rest, on more urgent threads. Those fixes had nearly 10 s to spare.

**The decision.** A gateway holds requests from a slice's seal until its alerts are out, for at most a quarter of a slice.
It does so from 750,000 vehicles a core, so the full load's acknowledgements on three 2-core nodes do not change, even with one down.

**Method.** `scripts/bench-capacity.py backlog --vehicles 5000000 --seed 5 --warm-up-s 40 --healthy-s 10 --down-s 10 --back-s 10`, on a busy 2.8 GHz Xeon.
Each column is ONE run of one incremental build with switches. The CPU row shows the noise. The runs are too short for groups, and were not compared with the reference.

| | before | the hold | and [storing before the close](experiments/store-before-the-close.patch) |
|---|---|---|---|
| the kill's slice, ms | 3,839 | 2,212 | 2,103 |
| its survey, scatter, cluster, report | 258, 408, 1,477, 1,384 | 204, 607, 550, 736 | 197, 613, 492, 726 |
| the slice after | 1,238 | 1,930 | 1,558 |
| the three slices before | 657, 849, 800 | 997, 1,325, 990 | 529, 632, 1,690 |
| their scatter | 236, 231, 231 | 247, 267, 322 | 78, 130, 589 |
| acknowledgement p99 and slowest, ms | 1,276; 1,707 | 3,801; 6,996 | 2,687; 4,153 |
| retries | 336,015 | 449,473 | 467,537 |
| timely fixes late | 0 | 0 | 0 |
| CPU while healthy, ns a point | 2,968 | 3,277 | 2,512 |

**The goal of 2 s is still missed,** healthy slices show no gain, and acknowledgements in the backlog take two to four times as long. A larger fleet may thereby get late fixes.

**With detection's threads at the node's priority, no gain is shown.** One pair ran that way at 6.5M, while compilers shared the cores. No timely fix was late.

| ms | the kill's slice | the slice after | acknowledgement p99 and slowest |
|---|---|---|---|
| no hold | 3,836 | 5,796 | 4,481; 7,246 |
| the hold | 3,945 | 3,888 | 8,626; 27,148 |

**Storing before the close** is not merged. A seal makes every copy store its waiting fixes, while the alerts wait. That is our guess at why healthy slices are slower than in 0.5.0.
Storing earlier took over 100 ms off two slices, but the third was twice as slow, and we do not know why.

## What is left

- In the profiled run, of `2fcd4450`, the hedge was dropped 730 ms after the election, and one survivor did most of the work. Four slices took 5.8 to 8.5 s. Probably a survey waited for a shard's lock beyond its 700 ms. Of two survivors, both should be waited for.
- An understudy's segments and brief are seconds old, and a backlog changes many of them. That is probably most of scatter and report.
- The admission window narrows during a hold, as it does not during a pause. That may be why acknowledgements recover slowly.
