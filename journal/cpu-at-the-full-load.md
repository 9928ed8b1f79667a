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

Scoring still **misses the aim** of adding at most 25%. At its peak it takes [2.2 core-seconds a slice](../docs/routes.md#cost),
and saving trips at checkpoints takes 0.5 more. That is about 30% of what the rest costs here.

A real hour agreed. Two clusters ran on the same three small machines with the same traffic, on `c140370`:

| cores, in the five minutes from | 5 | 15 | 25 | 35 | 45 | 55 | the hour |
|---|---|---|---|---|---|---|---|
| with routes | 1.22 | 1.39 | 1.58 | 1.47 | 1.51 | 1.68 | 1.48 |
| `--no-routes` | 1.11 | 1.19 | 1.24 | 1.12 | 1.13 | 1.23 | 1.16 |

Sharing their cores, they had median waits of 0.72 and 0.56 s, and their slowest were 1.9 and 1.6 s.

## What we left out

| idea | result |
|---|---|
| `lto = "fat"` with `codegen-units = 1` | 287,000 points/s a core against 273,000. But the build took 7 minutes against 2, and each test binary would be linked the same way |
| `--shards 6` in place of 12 | 295,000 against 280,000. The number is fixed when a cluster is founded, and limits how far it can grow |
| Look up road conditions for 64 vehicles at a time, since that load was half of `Look::run` | looking took 134 ms against 135, at 700,000 vehicles |
| Give postcard a buffer that copies short numbers inline | saving the model took 22% less; saving trips took 13% more once and 17% less once |

## What is left

In a young cluster on the real clock, the kernel has 32% of the samples, storing fixes 11 to 21%, `tokio` 11%, the allocator 6% and
`openraft` 5%. Half of that last is publishing metrics, inside the library. A node makes about 1,100 socket writes a second.
Fewer would need a longer beat, and so slower acknowledgements.

In scoring, looking is done twice and learning three times, and they are now four fifths of it. The understudy could skip its looks,
but the slice after a failure would then wait for them.
