# The allocator, and where a node's memory goes

All figures are from a shared 32-core virtual machine under heavy load, with transparent huge pages on
request, and mimalloc 3.

## Page faults

**Problem.** Clearing fresh pages was 7% of a node's CPU time, and falls on the path from close to alert.
mimalloc returns freed memory after a second, and slices are ten seconds apart. It returns it in pieces
of 64 KiB, which also left only 43% of the heap in huge pages. Ingest stalls on its prefetch
instructions, which we take to be page-table walks, so that costs twice.

Two three-node clusters at 250,000 points/s, run together and started a minute and a half apart:

| freed memory is | cores in all | in huge pages | most resident, a node |
|---|---|---|---|
| returned after 1 s | 1.35 | 43% | 1.85 to 2.00 GB |
| **kept** | 1.13 | 99% | 2.31 to 2.44 GB |

The limit on memory is judged by what is resident, so a node that kept everything could refuse fixes for
ever. It first returned memory promptly from three quarters of its limit until it was down to half. A node
with 8M vehicles was always in that band, so it now returns memory only above 15/16 of its limit. We did
not measure that change alone.

## Holes

A counting allocator showed that half of what was resident was not in use: 1.1 GB live and 2.4 GB
resident at 2M vehicles, on 4 cores, with memory being returned. That node reached its limit and stayed there. The
pages of fixes ranged from 4 to 400 KB, since vehicles that report often get the first slots. As they
grew they passed through some twenty size classes, and we think that they left part-filled blocks in each.

One node on 2 cores with 1M vehicles, of which 630 to 660 MiB were live:

| slots a page | freed memory | huge pages | resident |
|---|---|---|---|
| 256 | returned | yes | 1,290 MiB |
| 256 | returned | no | 1,050 MiB |
| **8,192** | returned | yes | 1,120 MiB |
| **8,192** | kept | yes | 1,430 MiB |

A page of 8,192 slots is nearly always above 512 KiB, which mimalloc gives a block of its own. We kept huge
pages for their speed, without measuring what the node would lose.

## 8M vehicles

One node with 4 threads and a limit of 6,550 MiB took 1M points/s on the real clock, and did all of each
slice's work itself. Between slices 3.7 GiB were live and 4.8 GiB resident. During one, the peak was
4.4 and 5.6 GiB. That covers the first 256 s, before groups form, and 0.4% of the fixes were sent again.
Huge pages were switched off for the last third, which changed nothing. From the sizes of the structures, about 2.0 GB is fixes, 0.6 vehicle records, 0.6 the
archive's open buffers, 0.45 trips, and 0.3 history and index. The steady 1.2 GiB between
live and resident was not explained then. With freed memory kept, the same run was resident at 6.9 GiB.

## Blocks of one size

Pages of fixes were about 2 MB each, all different, and a layout made a new one. mimalloc also rounds such
a block up to 256 KiB and adds 64. So we made pages of 56 KiB blocks, which a layout reuses, and
[shrank a fix to 8 bytes](vehicle-state.md#eight-bytes-a-fix). We expected that to close the gap, and it did not.

A counting allocator, on one node with 4M vehicles in 6 shards, gave this after three minutes:

| size of block | live, MiB | allocated in 10 s, MiB |
|---|---|---|
| blocks of fixes | 555 | 1 |
| the archive's chunks | 263 | 76 |
| others up to 84 KiB | 83 | 1,255 |
| 84 KiB to 4 MiB | 95 | 1,057 |
| 4 to 32 MiB: trips, history, indexes, segments | 554 | 446 |
| larger, mostly vehicle records | 323 | 137 |
| all; at its peak; **resident** | 1,877; 2,131; **3,501** | |

Resident memory went on rising by 700 MiB after the peak had all but stopped. mimalloc's source says why it
might: to keep threads apart, each starts its search for a large block at a different place, with no
preference for memory that is already mapped. It also sets 4 MiB aside for each size and thread from 84 to 512 KiB.

## A pool for large blocks

A node now takes every block above 80 KiB from one stretch of address space, always at the lowest place
that fits. A node makes about a thousand of those a second, so one lock and a linear search are enough.

| one node, 4M vehicles, freed memory kept | resident after 3 minutes |
|---|---|
| mimalloc alone | 3,500 MiB |
| **with the pool** | 2,510 MiB, and 2,790 once groups had formed |

We did not try jemalloc, or the C library's allocator for the large blocks. Building mimalloc without its
4 MiB pages would have removed only the smaller cause. `scan` does not use the pool.

The pool's size is its peak, so shards now make their checkpoints one at a time.
[Eight million vehicles](eight-million.md) has the result on small machines.

## Every block was padded

A node at 8M still held 607 bytes a vehicle, against a limit of 600. We sampled the stacks of live allocations, and at 3M found
about 700 MiB in small blocks, for which mimalloc was resident at 866. Reading mimalloc's own page headers out of a
running node showed why: **the 56 KiB blocks of fixes were in its class of 64 KiB.** The Rust binding always uses the calls for
aligned blocks, and mimalloc 3.3 adds a few bytes to most of those. A size that we had chosen to fit was the worst
possible. Layouts that need only a word's alignment now use the plain calls, and a test holds the two sizes.

| change | bytes a vehicle at 8M, estimated from the samples |
|---|---|
| no padding | 20 |
| Clustering kept up to 128 MiB of arrays of its own between slices, from before the allocator kept memory. Without them it takes as long: 125 ms against 124 | up to 16 |
| The archive's buffer keeps an ID at its own length, not in 16 bytes | 11 with the generator's IDs; about 3 with IMEIs |
| The sweep lays a page out again once a 64th is unused, not a 12th | about 5 |
| A checkpoint copies the trips once less | none, unless that is the peak |
| Huge pages that have been free for 70 s go back to the system. Before, a backlog's memory stayed for good | none in a calm run |

Two clusters of three nodes ran side by side on a quiet machine, with two pinned cores a node, TLS and fsync. This is one run,
50 s after a warm-up of 290 s, of `convoy bench --preset peak --vehicles 8000000 --seed 5`:

| | most resident, MiB | bytes a vehicle | points/s a core |
|---|---|---|---|
| before, `a67d613` | 4,463 to 4,493 | 589 | 323,000 |
| after, `d8e3b01` | 4,067 to 4,104 | **538** | 327,000 |

A second such run, with seed 6, set 0.2.0 against `4efe5f0`, which also sends segments before the close. They held 586 and **547**
bytes a vehicle at most, and did 325,000 and 321,000 points/s a core.

The route model was still empty in both runs. It can grow to 768 MiB on each copy of the control log, which is 100 bytes a
vehicle more, and would be over the limit.

What remains, in bytes a vehicle: fixes 145, records 66, the archive's open rows 60, trips 58, labels 24, and about 40 of segments
and looks while a slice is in hand. We weighed 48-byte records, and archive rows as differences. Each would save
under 20, the first at the price of records that span two cache lines. We built neither.

## Over the limit in a flood

**Problem.** In one run of `swamped`, on a core that saved 1.1M rows/s, a node with a limit of 512 MiB peaked at 789. The promise is 768.

The highest peaks that we traced were on a node that had just been paused or restarted. It admits a crowd of waiting requests while it is still
under its limit, and then catches up on its logs, which starves the threads that parse. We sampled the stacks of live allocations at such peaks:

| what | MiB | why the limit did not hold it back |
|---|---|---|
| bodies not yet parsed | 68 to 185 | Memory is checked before a body is read, and the gate sees it only once it is parsed. The budget of 256 MiB counts its length, and its buffer is up to twice that. |
| buffers of 1,000 to 1,900 connections | 50 to 100 | A refused body is read too, and `hyper` grows the buffer to 64 KiB or more to do it. |
| the fixes that it had missed | about 60 | They are committed, so it must take them. |

Unparsed bodies now have a budget of 48 MiB, and a connection reads under 16 KiB at a time, so its buffer stays small.

These runs of `swamped` used seeds 1 to 4, several at once, at a load of 80 to 230. Their cores saved 0.4 to 0.8M rows/s, so none repeated the failure.

| | peak of each run, MiB |
|---|---|
| before, `c140370` | 551, 582, 589, 598, 627, 643, 654, 661, 680, 706, 736 |
| the budget alone | 626, 631, 634, 677 |
| **the budget, and short reads** | 559, 564, 564, 568, 583, 591, 600, 627 |

Eight of the old runs were made beside the eight new ones: all but 598, 661 and 736.

`overload` then recovered in 35.9 s, against the 30 s allowed, in a run at a load of 150 to 230 with no old run beside it. In a second, at a load of 60 to 125,
it took 24.0 s, and the old code beside it 25.9 s.

| other option | why not |
|---|---|
| Return every gap of the pool when over the limit, and switch huge pages off near it | We first suspected the allocator. This cut what was resident and unused by 50 MiB or more, but the nodes filled that room with fixes. With the budget, three runs peaked at 612 to 663 MiB, and three without this change at 579 to 655. |
| Refuse fixes as soon as one copy of three is over its limit | What that copy lacks is already committed, and one small machine would stop all ingest. Not built. |
| Lower `hyper`'s bound on the buffer | It is also the bound on a request's headers. |

The price is that three slow senders of 16 MiB bodies can fill the budget for 30 s, where it took sixteen. Two things are still not held to the limit. Each
connection costs about 35 KiB by our estimate, and there may be 16,384. And `openraft` reads a restarted copy's whole backlog before it applies any; the peak of 627 was a restarted node's.

## Ingest

Rows used to go through in runs of 32: fetch the index for all, then the records, then the fixes, then
judge. Memory was idle while a run was judged. A rolling pipeline does a step of each for every row, and
fetches the whole shelf for a fix that comes out of order, whose search was 9% of the function. With
batches grown from 10 to 25 ms in the same change, ingest went from 1,146 to 775 ms a slice, side by side
at a load of 140. Ingest has since gone back to runs: see [vehicle-state.md](vehicle-state.md#ingest-did-not-get-faster).

The archive's buffer looked each ID up again in a table of its own, at two more cache misses a fix. The
vehicle's record had 8 spare bytes, which now hold its number in the open file, and the table is gone.

## jemalloc against our allocator

`experiments/allocator-switch.patch`, on `3cb8cce`, chooses the allocator at the start. Three clusters ran side by side on a quiet machine,
three times, under `convoy bench --preset peak --cores 2 --clock-speed 3`. Each kept the same ten cores in every run.

| allocator | cores | MiB a node | median close to alert, ms |
|---|---|---|---|
| **mimalloc, with the pool above 80 KiB** | 2.51; 2.29; 2.13 | 1,340 to 1,408 | 127; 124; 115 |
| the same, with the pool from 14 KiB | 2.74; 2.57; 2.32 | 1,258 to 1,277 | 144; 141; 125 |
| jemalloc 5.3, preloaded, with one arena, huge pages and a slow decay | 2.74; 2.47; 2.33 | 1,233 to 1,261 | 136; 127; 126 |

On a busy machine at the real clock, where ours held 1,313 MiB, mimalloc alone held 1,811. jemalloc with its usual arenas, and its profiler on, held 1,304.
With one arena it held 1,150 against 1,323, and took 3% more CPU time. `scan` took about as much CPU time with either.

So ours saves 8% of the CPU time, and jemalloc 10 to 13% of the memory and 400 lines. Neither wins clearly. We kept ours, because jemalloc
also needs `make` to build. `experiments/jemalloc.patch` makes the change: it compiles, but its tests have not been run.
