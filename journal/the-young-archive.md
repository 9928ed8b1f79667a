# The young archive

## The problem

Once a minute, every copy of a shard makes a file of the fixes that it has saved. At 8M vehicles that took 371 of a point's 2,920 ns, by a profile of 0.6.1.
A copy cloned its fleet, sorted its vehicles by ID, read each one's track and receipts at random, and entropy-coded the rows as history keeps them.
Yet such a file lives for some minutes. The leader then merges it into history, and codes every row again.

## How it was measured

    cargo run --release -p convoy-detect --example archive -- 670000 SEED

That is one of twelve shards of 8M vehicles, and 5M fixes. Times are the thread's CPU time, in ns a fix, as medians of nine rounds on seeds 11 to 13.
**The machine was busy,** and one binary's rounds differed by up to half. The old and the new program ran side by side. No whole cluster was timed with this change alone.
The *rich* feed has UUIDs, random speeds and headings, and 0.1% wild fixes. On each seed and feed, the new file gave the old one byte for byte when it was coded.

## The options

| | making a file, plain; rich | decoding | bytes a fix |
|---|---|---|---|
| 0.6.1: coded, in ID order | 105; 190 | 42; 80 | 6.70; 12.2 |
| A: bit-packed columns, in ID order ([patch](experiments/young-files-in-columns.patch), on `28bc8835`) | 75; 116 | 12; 16 | 8.59; 16.7 |
| **B: each track packed by itself in slot order, and its bytes then put in ID order** | **45; 71** | 15; 20 | 8.10; 16.2 |
| C: a block for each slice, in slot order | 8, without its IDs | 21, with ordering by ID | 9.3, and about 2 for the IDs |

C's figures are those of a prototype, which was not run again here.

**A failed because the coder was only half of the cost.** Visiting the tracks in ID order took 53 ns before any coding, for three chains of cache misses a vehicle.

**C is quicker, and was not built.** For a point, with three copies and the one first merge, these are the estimates:

| | copies | the merge's reading | all |
|---|---|---|---|
| 0.6.1 | 315 | 42 | 357 |
| B | 135 | 15 | 150 |
| C | 33, with 3 a copy for the IDs | 21 | 54 |

C would also drop the receipts: 20 bytes a vehicle, and 15 ns a point for writing them. So B has two thirds of C's gain in time, and none of its gain in standing memory. Against that:

- Every reader relies on blocks in ID order: one vehicle's track, triage, the sieve of late repeats, erasure and the merge. With B none of them changed, and nor did the order of an export's rows.
- A merge holds one block of each input. Files in slot order would be held whole, which is 256 MB or more on the leader, or 32 bytes a vehicle at 8M. Or each would be rewritten once more, for about 70 ns.
- Blocks kept in memory until the checkpoint take more than receipts do: about 35 bytes a vehicle on average. So C saves memory only if it appends to a file that no checkpoint lists yet.
  That brings torn files, and reads of a growing file. With B a file is still written once, whole, so restarts, backups and fetching from peers are as they were.

## What each step gained

| step | making a file, plain | |
|---|---|---|
| tracks packed in slot order | from 100 to 130, to about 50 | and 6 to 15 for cloning the fleet, before and after |
| the store's shared pages in place of that clone | 2 for the copy | Only the IDs are copied under the lock, in 8 ms |
| reading each track from its end, with prefetching and one unpacking of the receipts | gathering from 24 to 14 | not timed apart |
| a plain loop in the decoder, in place of `extend` | decoding from 17 to 11 | The closure had kept the reader's state in memory |

These are from single runs of two or three rounds. On three nodes with 600,000 vehicles, the archive's and the receipts' own functions took 200 ns a point on `1b473310`, and 100 on `2c09b9dc`, which lacks the last two steps.
That is one profile of each, and leaves out copying and the kernel.

**Regular trackers.** At first a step in time took the width of the largest one. The simulation's parked fleet, which reports on the dot, then had young files so much larger than its merged history that a test of history's growth failed.
Steps and delays now count from the track's least. That costs the generator's jittery feed 0.17 bytes a fix and about 4 ns, and saves a steady tracker up to three bytes.

**The upgrade.** Copies must write the same bytes under one name. One that replays a cut which 0.6.1 had logged would otherwise pack a file that its peers have coded.
So the form goes by the edition in the log's entry.

**A wrong guess.** After the store was rewritten, gathering seemed to have doubled, and prefetching did not help. The benchmark never let fixes expire, so every track had the store's wide form, which lies on the heap.

## Reading a young file

A young file has one checksum, so each read took all of it: 40 MB at 8M. Triage reads some vehicles' past in most slices, and the ledger of alarms reads the file that was just cut.
A node now remembers each block's place, checksum and whether it has alarms, from its first read. We estimate that this saves 80 ns a point at 8M, from the files' sizes. It was not measured.

## What version 5 had added

[A point cost 10% more](cost-of-the-gate.md) than in 0.6.1. Both ran side by side under `perf`, as three nodes with 300,000 vehicles each, for a minute after 170 s. Version 5 took 1,437 ms more, or 8%.

| | ms |
|---|---|
| the sleepers' pass over every track, at each slice on every copy | about 530 |
| triage's counting of all vehicles | about 120 |
| triage's decoding of archive blocks | 90 |
| the ledger's reading of files | too little to show |
| spread over the runtime, the allocator and the kernel | the rest |

So the first suspect, the ledger, was innocent. The new store has taken up the first two.

## What is left

**The floor** for B is about 12 ns: reading 25 bytes of track and 5 of receipt a fix, writing 8 twice, one cache miss a vehicle, and some 20 cycles of packing. It takes 45:

| | ns | next step |
|---|---|---|
| unpacking and sorting the receipts, and joining them with the tracks | 17 | Receipts [now lie in runs by slot](resident-bytes.md), which took them from 20 bytes a vehicle to 12. The runs must still be joined |
| packing | 14 | It goes through rows of 40 bytes twice. Packing from the store's own words would halve it |
| ordering by ID, and the copy | 13 | Keep the last minute's order, for 4 bytes a vehicle |

- **The first merge** codes each row once, for about 45 ns more than reading it. It runs on one copy, and only in runs of over ten minutes.
- **A restart** takes 76 ns a fix to decode and store a file (120 if rich), of which decoding is 15. For the 19 fixes of each of 8M vehicles, that is about 6 s on two cores, before the log is replayed.
  A node of 600,000 vehicles that had been down for 65 s took 3.6 s of CPU until it was ready on `1b473310`, a fifth of it for decoding. On `2c09b9dc`, with packed files and the new store, it took 1.6 s. Each is one run.
  By that ratio, the 26 s at 8M would be 12. **A return at 8M was not timed, so the goal of 10 s is not shown.**
  A vehicle is looked up and merged once for each of three files. Their blocks are all in ID order, so one pass over the three could do both once.
- **[H14](bugs/H14-lost-recent-file-stops-a-shard.md) stays.** Slots are still freed by what the tracks hold, and a restart takes those from the files. No form of file changes that.
