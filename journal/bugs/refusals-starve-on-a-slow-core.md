# On a slow core, some of a flood's requests got no answer

State: fixed. Alerts in a flood can still be late ([F221](F221-swamped-slower-after-a-restart.md)).

**Found by** the scenarios `burst` and `overload`, while the machine's host was busy and took up to 40% of its time. In `burst`, three nodes share one core, which then saved about 200,000 rows a second.

**Cause.** The HTTP threads had a niceness of 5, so that no load would delay a heartbeat. But refusing is their work too. On the full core they got 23%, and the nodes' own threads 55 to 61%, while few rows were saved.
Thousands of requests queued for those threads, where no limit of the admission window has begun to count. Some sockets had unread input 35 s after their last answer.

**Fix.** The HTTP threads have the node's priority. Detection now gives way to them, but the flood's queue no longer outlasts the flood.

All are `burst`, with seed 1. The host's load varied, so the rows do not compare exactly. The last two changed the priority of running threads.

| code | recovery from 3 and 10 times the capacity, s | rows without an answer | slowest alert, s |
|---|---|---|---|
| `f37c1f9b`, beside the other scenarios | 5.9; over 90 | 1,630,557 | 67 |
| `f37c1f9b`, three runs | 15, 25, 42; 55, 55, 53 | 180,902 to 624,000 | 11 to 18 |
| `2b0f53e`, beside two of those | 42; 45 | 600,000 | 13 |
| [longer intervals while HTTP is behind](../experiments/interval-by-pickup.patch), two runs, stopped before their checks | about 30, 15; 32, 46 | | |
| that, and equal priority | 5.3; 19.6 | 0 | **21** |
| **equal priority alone** | 5.5; 9.0 | 0 | 8.9 |

**Wrong guesses.**

- The finer pool, whose lock threads of all priorities share. `2b0f53e` has no such pool, and failed too. `overload` passed once with it and once without, with alerts after 7.0 and 7.3 s.
- A short queue of the listening socket. It holds 4,096, and did not overflow in a run that failed.
- That each starved request gets a wave of its own. It may, but the patch gained too little to tell from the noise, so it is not merged.

**Test.** Only `burst` on a slow core shows it. There is no deterministic test.

**What it costs.** In the next run of all scenarios, on `3d7b3afa`, every request of `burst` and `overload` was answered. But the slowest alert took 23 s in `burst`, and **27 s in `swamped`, where it had taken 9.2 s**.
`overload` took 8.9 s. The one good run above had misled us: refusals now take CPU from detection. That breaks the promise of 10 s, and makes [F221](F221-swamped-slower-after-a-restart.md) worse.

## A failed try at winning the alerts back

**Both changes below were [taken back](../experiments/equal-priority-and-slower-pace.patch).** Beside all other scenarios, on `9ffca4dc`, `burst` failed: it recovered in 39 s, and an alert took 23 s.
`swamped`'s slowest took 14.5 s, and `overload`'s 4.5 s. We did not find out which change was to blame, if either.

Times of each thread, from `schedstat`, showed two more causes.

- **Detection had a tenth of a full core.** That is the share of a niceness of 5 beside three busy threads. It also stores the followers' fixes. It now has the node's priority.
- **The admission window never assumed less than 400,000 fixes a second.** So 200,000 were always in flight. A cluster that needs over 2 s for those gives up on the calls, does their work all the same, and answers `retry`.
  On a sixth of a core, 48 waiting clients got 339 and 2,995 rows a second saved. We infer that this is why the nodes' threads were busy while few rows were saved.
  Answers that take over 1.5 s now lower the assumed pace, to an eighth at most, and prompt ones restore it. The cost: if answers take that long for another reason, less is saved than before.

Each row is one run with seed 1, on a busy machine. A loop took up to 45% of the nodes' core. Rows 1 and 3 ran side by side, as did 2 and 4.

| code | scenario | measured capacity, rows/s | alerts: median, slowest, s | longest stall, s |
|---|---|---|---|---|
| `2fcd4450` | `swamped` | 132,000 | 5.0, 11.1 | 18.6 |
| detection's priority alone | `swamped` | 133,000 | 2.8, 15.9 | 13.2 |
| **both** | `swamped` | 178,000 | 0.9, 5.7 | 5.2 |
| **both** | `burst` | 115,000 | 1.3, 6.3 | 4.5 |

One good run has misled us before, so F221 stays open. On a sixth of a core, where even the scenario's ordinary load does not fit, `swamped` failed: alerts took 48 s, and 39 s with the priority alone.
That was not run with both. Nor did we measure what the priority costs acknowledgements at the full load.

**Tests.** `a_cluster_that_is_far_slower_than_assumed_still_answers_in_time` has answers after 2.5 s without the fix. `detection_does_not_give_way_to_the_threads_that_refuse_a_flood` checks the priority.

**Not tried.** Cheaper refusals: a refused body is not parsed, but it is still read and discarded.

## Beyond the fleet's limit

[Throughput falls at 12M and 16M vehicles](../against-0.5.0.md#the-same-commit-in-a-backlog), and this is **not fixed**. Those nodes' memory holds 11M.
We scaled it down: `bench-capacity.py cost --vehicles 2000000 --memory 1024MiB --pin 0`, for 90 s, with both builds at once on five busy cores.

Our guess was that a full shard's leader stored its backlog for every batch, to look up the vehicles. It no longer does. But a point took 5,675 ns against 5,749, which is noise.
The p99 of acknowledgements was 1.2 s against 1.8 s, in that one run. No test covers the gain.

The profile gave another lead. Refused vehicles' fixes are repeated until they are late, and are then kept: a quarter of all rows. Detection's threads had 60% of the time, and filing was their largest part.
A slice that is 3 s late pauses ingest for up to 7 s in 10, and 16M did get 29% of its load saved. Next, try deferring late fixes while slices are overdue.

**That lead was right.** The late fixes of refused vehicles still made the new pipeline collapse, and [five changes](../beyond-capacity.md#where-the-cores-are-the-limit) mended that, in runs of half the size.
What stays is that at twice its fleet, a cluster refuses nearly everything for 20 to 30 s at a time.
