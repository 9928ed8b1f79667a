# CPU at the full load

**Problem.** Release 0.2.0 did 187,000 points/s a core over an hour of the full load. Its successor read about 141,000, on
other machines. How much of that was the code, and how much of it could be won back with the same results?

Clusters here are three nodes of two pinned cores with TLS, two clusters side by side on one shared 32-core machine.
Each pair ran once. *Before* is `c5a933f`, and *after* is `baeb793`.

## What had grown

**Only route scoring, and only once the model has grown.** In the first six minutes, on the real clock, 0.2.0 did 256,000
points/s a core and *before* did 253,000. Their profiles were alike. We had suspected the segments that are now sent early
and amended, but they did not show.

To see an hour in a quarter of one, we ran 2M vehicles with `--clock-speed 4`, and data folders in memory. Four slices then
share the messages of one, so only the differences carry over to the real clock, where a slice costs about 10 core-seconds.

| core-seconds a slice, in the six minutes up to | 6 | 18 | 30 | 48 | 60 | the hour |
|---|---|---|---|---|---|---|
| 0.2.0 | 4.8 | 4.8 | 4.8 | 5.7 | 5.1 | 5.0 |
| after, beside it | 4.8 | 5.3 | 6.1 | 7.5 | 7.0 | 6.2 |
| before | 5.1 | 5.7 | 6.3 | 7.7 | 7.8 | 6.6 |
| after, beside it | 4.9 | 5.2 | 5.9 | 7.5 | 7.4 | 6.3 |

The second pair shared its cores with compilers, and both clusters fell behind for a while. Each lost 5% of its fixes as late,
and reported one or two convoys twice. The first pair kept up.

So scoring the whole fleet cost about 1.6 core-seconds a slice more than 0.2.0 over the first hour, and now costs 1.2.
By that estimate, the machines that gave 187,000 would have given 161,000 before, and 167,000 now. About half of the fall
was the code, and half the machines. These matter a lot: on one virtual machine, the same binary did 191,000 and then, when its host
was busy, 116,000.

## What we kept

- **A smooth view is not cleaned.** A shard already knows which tracks are smooth, for their segments. Recording a trail
  now uses that, and fetches views and trails for 32 vehicles at a time. We had meant to read only the last 30 s, but
  the test for a stuck tracker needs the whole view.
- **A place's routes are fetched together**, and a search from a line's start skips the binary search. That search's
  first load was 14% of scoring.
- **A replica's voters are shared** between reads of its state. Reading it was 1.6% of a node, and each read built
  the list and copied it. The gain is too small to see in a cluster's total.

`evaluate cost --preset peak --vehicles 400000`, at 60 minutes, in turn on a machine of its own. A star marks a run during which
the host was busy. It slowed the third run of *before* so much that this did not get there.

| ms a slice | before | after |
|---|---|---|
| recording | 169, 161 | 64, 70*, 72* |
| looking | 145, 136 | 118, 131*, 134* |
| three nodes in all | 686, 647 | 510, 568*, 576* |

A hash of every outcome, lesson and event was the same before and after, for 200,000 vehicles over 90 minutes.
Side by side in the table's second pair, the median wait was 155 ms before and 152 after, and the median acknowledgement 30 and 29 ms.

Scoring then still missed the aim of adding at most 25%. At its peak it took 2.2 core-seconds a slice,
and saving trips at checkpoints took 0.5 more. That was about 30% of what the rest cost here.

A real hour agreed. Two clusters ran on the same three small machines with the same traffic, on `c140370`:

| cores, in the five minutes from | 5 | 15 | 25 | 35 | 45 | 55 | the hour |
|---|---|---|---|---|---|---|---|
| with routes | 1.22 | 1.39 | 1.58 | 1.47 | 1.51 | 1.68 | 1.48 |
| `--no-routes` | 1.11 | 1.19 | 1.24 | 1.12 | 1.13 | 1.23 | 1.16 |

Sharing their cores, they had median waits of 0.72 and 0.56 s, and their slowest were 1.9 and 1.6 s.

## From 40% to 23%

**Method.** The cost peaks about 90 minutes into a cluster's life. So we replayed 90 minutes of `--preset peak` in one process, and saved the trips
and the model: 355 MB, with 78% of trips scorable. Clusters started from those ([the patch](experiments/start-from-a-grown-model.patch)), with
their wall clocks set back to that moment and running at the real rate. Three clusters shared ten cores, with TLS and fsync, the same traffic,
and closes 3 s apart. Each warmed up for 290 s and was measured for 190 s, which takes in every kind of checkpoint.

| | cores | routes add | points/s a core | wait, median and slowest | ack p99 |
|---|---|---|---|---|---|
| `--no-routes` | 1.02 | | 245,000 | 0.17, 0.34 s | 43 ms |
| `bdb8fd6` | 1.43 | 40% | 176,000 | 0.23, 0.36 s | 45 ms |
| `aaf7216` | 1.26 | **23%** | 199,000 | 0.20, 0.31 s | 45 ms |

That is one run, of one seed, on a shared machine and not on small ones. **The margin is thin.** An earlier pair, with the first two gains below and no briefs to send,
shared its cores with compilers and gave 27%. The new binary was built just before the last rebase, and also has the rule for
thin history (`db29d0c`), which the old one lacks.

- **Saving.** Trips and routes are written by hand-made code that gives postcard's bytes, without a branch on each number's length. No format changed.
- **Learning, looking and recording.** Places are found in sorted rows, not in a tree. A lesson's places and routes are fetched together.
  A search along a line stops where progress alone would cost more than the best pass. A trail's notes are encoded as they are made.
- **The understudy does not look.** Its source sends it a *brief*: the events so far, and what each look read, about 1.2 MB a shard. If it takes over, it revises that
  as it would have revised its own looks. It makes the full looks only for the outcome, after the alerts.

Six slices from the saved state, old and new side by side, gave the same hash of every outcome, lesson and event, and of the model.

| ms, all shards | looking | recording | trips, a copy | learning, a node | saving all trips | saving the model |
|---|---|---|---|---|---|---|
| before | 597, twice | 209 | 69 | 204 | 622 | 518 |
| after | 509, once | 148 | 50 | 148 | 255 | 224 |

**The wait after a failure.** We first had the understudy look only once its source fell silent
([the patch](experiments/understudy-looks-on-silence.patch)). Its looks then stood in the hedge's way, and it lost.
In each pair below, two clusters with `--duration-ms 60000` shared six pinned cores, with closes 5 s apart. Both had a node paused 10 to 114 ms after the same closes, two times in three the coordinator.
Other work on the machine made healthy waits of up to 1.2 s, so only large differences show.

| pair | pauses | before: median, slowest | after: median, slowest |
|---|---|---|---|
| looking on silence | 9 | 422, 675 ms | 540, 806 ms |
| briefs | 9 | 494, 890 ms | 547, 879 ms |
| briefs | 9 | 422, 602 ms | 461, 739 ms |

With briefs, the slowest of all 18 was the same, but **the median was 50 ms longer**, and these runs cannot tell that from noise. Five pauses held up the scatter for 200 ms or more,
as if they came before the seal, against two without briefs. The other seven pauses of the last pair took 327 to 612 ms, against 319 to 602. It wants measuring on quiet machines.

## What we left out

| idea | result |
|---|---|
| `lto = "fat"` with `codegen-units = 1` | 287,000 points/s a core against 273,000. But the build took 7 minutes against 2, and each test binary would be linked the same way |
| `--shards 6` in place of 12 | 295,000 against 280,000. The number is fixed when a cluster is founded, and limits how far it can grow |
| Look up road conditions for 64 vehicles at a time, since that load was half of `Look::run` | looking took 134 ms against 135, at 700,000 vehicles |
| Give postcard a buffer that copies short numbers inline | saving the model took 22% less; saving trips took 13% more once and 17% less once |
| Write short numbers straight into the output, and fetch all of a suspect's routes ahead | saving trips took 274 ms against 255, and looking 528 against 509 |

## What is left

In a young cluster on the real clock, the kernel has 32% of the samples, storing fixes 11 to 21%, `tokio` 11%, the allocator 6% and
`openraft` 5%. Half of that last is publishing metrics, inside the library. A node makes about 1,100 socket writes a second.
Fewer would need a longer beat, and so slower acknowledgements.

In scoring, learning is still done three times, and each copy writes 200 MB of trips a minute. Sources could send their matches of trips to routes with the lesson,
and a checkpoint could hold only the outcomes since an earlier one. Both would change a stored format.
