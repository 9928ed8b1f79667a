# Memory and disk writes after half an hour

This describes [a build after 0.4.0 that never landed](experiments/after-0.4.0.patch), so "kept" means kept in that build.

**Problem.** The aims were 800 bytes a vehicle over three copies, and 20 bytes written a fix a copy. Both are missed: a cluster takes
**2,960 bytes a vehicle and writes 38 a fix**. Earlier figures, of 2,170 and 39, came from runs of six minutes, before trails and the route model had grown.

Each row below is one run of `convoy bench --preset peak`, on machines of 2 cores and 8 GiB, with TLS and CSV. Memory is the most that was resident.
Writes are the device's own count, from `/proc/diskstats`. That in `/proc/PID/io` is about 5 bytes a fix higher.

| three machines, the same in both runs | MiB a node after 6; 15; 28 minutes | bytes a fix, minutes 22 to 28 | restart under load until `/readyz`, s |
|---|---|---|---|
| `ecbbb68`, with a heap sampler of 13 to 25 MiB | 1,461; 1,617; 1,838 | 49.6 | 16.0; 11.5; 13.6 |
| `3d79ec9` | 1,475; 1,635; 1,880 | 38.1 | 11.6; 14.8; 19.1 |

A restart should take under 5 s, and did not in either. In the second run, `verify --no-routes` passed on 11 slices round the first two kills.
On other machines, `a3e4c23` had each node killed twice, and was ready in 7.8 to 12.7 s. `verify` passed on its first 132 slices, which cover those kills, with 272 route and pace events.

## Writes

| bytes a fix, after half an hour | before | after | from |
|---|---|---|---|
| the log, with outcomes | 13 | 13 | [an earlier count](packed-entries.md) |
| the archive | 7.4 | 7.4 | the files' sizes |
| trips, in checkpoints | 16 | 5 | the same, but the later is estimated from the sizes at 15 minutes |
| IDs and labels, in checkpoints | 4 | 4 | the files' sizes |
| the route model, every three minutes | 3 | 3 | the same; it grows with the model |
| the rest, which we take to be partial pages and the file system's journal | 6 | 6 | by subtraction |

Merging history writes the archive once more, from after the end of these runs.

Trips were saved whole each minute, though a minute's outcomes are a seventh of their size. Now every fifth checkpoint saves them whole, and the others keep
its parts and add the outcomes since (`5955228`). The price is a replay of two minutes' outcomes on average at a restart, and about 9 bytes a vehicle that wait for the next checkpoint.
Three restarts each are too few to tell what the replay costs.

| other option, not built | why |
|---|---|
| A checkpoint every two minutes | It would save about 10 bytes, but double the archive's open rows, and add half a minute of log to the average restart. |
| Compressing checkpoints | It would now save about 3 bytes, for an estimated 1% of the CPU. |
| The model as a base and its deltas | Learning takes 60 to 250 ms a slice, which a restart would pay again. |

The log and the archive alone come to 20. So the aim needs a log of differences, as in the prototype that wrote 8 bytes a fix, and that needs the leader to judge alone.

## Memory

We sampled the stacks of one node's live allocations, at one in 128 KiB, ten times a second. This is `ecbbb68`, after 27 minutes:

| bytes a vehicle, on one node | live | what the content needs, estimated |
|---|---|---|
| trips' states and the table of trails | 110 | 100 |
| trails' steps | 63 | 45 |
| recent fixes, about 17 of them | 169 | 135 |
| the route model and conditions | 80 | 80, and growing |
| the archive's open rows | 75 | 0, if files were made from the tracks |
| records and index | 71 | 20 |
| labels | 39 | 35 |
| recent alerts, the log's cache, the feed and the rest | 68 | 0 |
| all, between slices | 675 | 415 |
| at the peak of a slice; of the control log's checkpoint | 750; 800 | |
| resident | 980 | |

So three copies that can each take over at once need about 1,250 bytes, and two would need 830 with no overhead at all. A third copy that keeps only the log would save a
fifth of today's total, and leave a shard without a standby. We did not build it. The aim is out of reach while every node holds the model and every copy the trips.

### First attempt: less that is live

Trails are now a sorted list, not a hash table (`46fe125`), and a checkpoint no longer copies the trips into one buffer with the rest. We had guessed that the table cost 75 bytes a vehicle,
but the profile, which came later, shows about 34. The first table shows no gain. Between those builds, sources also began to keep segments for the second judgement, and
outcomes to wait for a checkpoint. We did not measure each alone.

### Second attempt: the allocator

A fifth of what is resident is never live. Six clusters of one node each took the full load side by side, for eight minutes:

| the pool of large blocks takes | freed memory is kept for | MiB |
|---|---|---|
| **blocks above 80 KiB** | **70 s** | 1,548 |
| the same | 12 s | 1,546 |
| and the blocks of fixes | 70 s | 1,585 |
| and the archive's chunks | 70 s; 12 s | 1,553; 1,545 |
| every block above 8 KiB | 70 s | 1,454 |

We had suspected the long-lived blocks, and the delay. It is the short-lived ones of 8 to 80 KiB, for which mimalloc sets a page aside for each size and thread.
In the last row the pool's linear search took 6.9% of the CPU, which explains an earlier result.
`experiments/finer-pool.patch` searches by size instead. Side by side, on two sets of three machines:

| | MiB a node after 6; 15 minutes | the pool's share of a profile |
|---|---|---|
| `a3e4c23` | 1,446; 1,618 | about 0.2% |
| with the finer pool | 1,328; 1,502 | about 1.7% |

That is 7% of the memory for 1.5% of the CPU, and **we left it out**. Urgent threads would wait far more often for a lock that a less urgent one can hold, and
blocks that a flood has scattered can keep a node over its limit. The patch, unlike the build that was measured, returns small pieces for that reason.
With it, `overload` failed once, with unanswered rows and a recovery of 48 s. Run again beside a build without it, both were only slow. `burst` did not recover with it, and passed without it,
but the failing run shared its pinned cores with those two. So the patch is neither cleared nor convicted, and needs those scenarios on a quiet machine.

The run of `3d79ec9` also gave 193,000 points/s a core over its 30 minutes, and its slowest alert took 0.61 s, with three kills.
