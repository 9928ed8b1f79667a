# On a slow core, some of a flood's requests got no answer

State: fixed, at the cost of later alerts in a flood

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

**Next.** Give detection the node's priority too, which restores its share against HTTP. Then make a refusal cheaper. Neither has been tried.
