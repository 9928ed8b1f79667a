# What the new write path and the new rule did to capacity

## The aims

Release 0.4.0 set out to do 2.5 times the work a core, in 40% of the memory, and to hold twice the fleet. It also set out to judge every slice twice.
It met none of the first three. This entry has the runs on separate machines, and what they show to be left.

All machines had 2 cores and 8 GiB, with TLS, CSV bodies and the `peak` preset. Each row is one run. The rows of one table used the same machines, in turn, and those machines'
speed drifts: 0.3.0 gave 166,000 and 142,000 points/s a core on one set, ten minutes apart. Answers were checked only by the planted convoys, where there were any.

## Two million vehicles

| build | points/s a core | acknowledgement p99 | calls a second from a node |
|---|---|---|---|
| 0.3.0 | 166,000; 142,000 | 92; 102 ms | 234 |
| [one loop](one-loop.md), on two runtime threads | 172,000 | 61 ms | 234 |
| the same, on one thread | 172,000 | 88 ms | 232 |
| and [packed entries](packed-entries.md), [one admission window](admission.md) and the new rule, on other machines | 249,000 | 45 ms | 82 to 94 |

An idle cluster on one machine went from 0.305 cores to 0.162 with the one loop, and to 0.129 on one thread. We kept two threads, since under load one gained nothing that we could tell from noise,
and fixes are applied on those threads. Timers now share a grid of ticks, whose gain we did not measure by itself.

A profile of the last row has a third of the time in the kernel, and 10% in context switches alone, at 2,300 wake-ups a second on the node's threads. Applying fixes is 12%. No
other function of ours reaches 3%. We had expected the one loop to remove the 2,530 ns of fixed cost. It removed tasks and timers, but each batch still crosses several threads and two machines,
and each crossing is a wake-up. The prototype that reached 700 ns was one thread for everything. Getting near it needs HTTP, the loop and the log on one thread, and a leader that judges alone.

## Eight million

| build | wait: median, slowest | acknowledgement p99 | points/s a core | MiB a node |
|---|---|---|---|---|
| 0.3.0 | 2.2 s, 4.9 s | 1.9 s | 323,000 | 4,430 |
| `7c44632`, with the rule of 0.3.0 | 1.2 s, 1.7 s | 0.63 s | 332,000 | 4,540 |
| `7c44632`, with its default rule | 4.6 s, 5.2 s | 6.6 s | 338,000 | 4,790 to 5,350 |

So the new write path is better at this load, and the new rule takes more than that back. The processors were only half used on average, which we had not expected. Our reading of the stages is that a slice's steps come one
after another: the alerts, the second judgement, the commit, the advance, and the next slice's segments. At 8M they no longer fit in 10 s, so the segments are late (2 to 4 s of *scatter*), ingest pauses, and its backlog
delays the next slice. The second judgement redoes every vehicle, though only a tenth have late fixes. Redoing only those is the next thing to build.

At 12M both releases were overloaded. That run found [a busy node being taken for a slow one](slow-machines.md#busy-is-not-slow).

## Thirty machines

| 20M vehicles | wait: median, slowest | acknowledgements: median, p99 | longest stall | points/s a core |
|---|---|---|---|---|
| healthy, 10 slices (`aa5b49a`) | 0.84 s, 1.06 s | 60 ms, 228 ms | 0.28 s | 169,000 |
| one machine slow, 20 slices (`7c44632`) | 0.76 s, 1.36 s | 49 ms, 557 ms | 0.62 s | 180,000 |
| the same, with `--duration-ms 60000` | 4.4 s, 13.8 s | 100 ms, 18 s | 6.7 s | 181,000 |

The slow machine had in turn 250 ms of delay, 400 ms of jitter, 15% loss, 30 Mbit/s, 20 disk operations a second and 12 busy loops, for 21 s each. The first was the founding seed.

We had shortened the duration only to shorten the warm-up, as before. But under 80 s, [lingering sends all groups to one reducer](judging-again.md#keeping-blocks-small), and 120,000 events a slice are too
many for it. The first groups took 16 s. It cost us a run to learn that, and it is a fault of the rule for large fleets with short durations.

## A thousand nodes on thirty machines

990 nodes with default flags founded a cluster, and published empty slices in 0.3 to 0.8 s. Idle, they used 60% of the one machine that we looked at. At 2M vehicles they were overloaded: alerts took 39 to 74 s,
and 1.2% of timely fixes ended as `late`. We did not try 20M. Each node's fixed cost would have to fall to a tenth.

## The release, `718f654`

| run on three machines | wait: median, slowest | what else |
|---|---|---|
| 2M for 30 minutes | 0.19 s, 0.52 s | 174,000 points/s a core, as the route model grew. The 249,000 above had a model of six minutes, on other machines. |
| 2M, with nine pauses and kills from 30 ms before a close to 250 ms after | 0.27 s, 0.96 s | The struck slices took 0.22 to 0.96 s. `verify` passed. |
| 2M on `2439cae`, with `admin set`, a rolling upgrade, and a kill during each | 0.39 s, 1.04 s | `verify` passed on all 53 slices. |
| 2M, with a backlog of 60 s and one machine down | 0.35 s, 2.5 s | The backlog's p99 was 7.0 s, and 0.8% of timely fixes ended as `late`. |
| 4M for 30 minutes, with one machine killed for 50 s | 0.79 s, 6.5 s | Ingest stalled for 84 s, 0.9% ended as `late`, and the sender gave up on 57 million fixes. We did not find why the stall was so long. |

Checking the first run in pieces found a fault in `verify --no-routes`. Warnings are numbered after the route events that it skips, so it reported a difference in their `index`. It now allows for that.

After the fix for [a stale leader](one-loop.md#what-failed), 10,008 seeds of the simulation passed. The fault runner had caught all four planted bugs, just before that fix.
