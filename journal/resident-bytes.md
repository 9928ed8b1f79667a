# Where a node's bytes go, and what took fewer

## The problem

At 8M vehicles a node was resident at 490 to 535 bytes a vehicle, and at 580 to 610 while another was down or returning. At 12M that passes 6,553 MiB. The goal is 400.

## How it was measured

[A patch](experiments/heap-sampler.patch) samples the stacks of live blocks, one for each 256 KiB, and [a script](experiments/heap-table.py) sums them by function.
The load is `scripts/bench-capacity.py backlog --seed 5 --warm-up-s 250 --healthy-s 20 --down-s 20`. **Each column below is one run, on a busy machine.**

| live bytes a vehicle, at 8M on `3bd1bf76` | between slices | the coordinator's peak | one down |
|---|---|---|---|
| tracks | 134 | 149 | 147 |
| records, heads and indexes | 56 | 56 | 60 |
| inboxes | 3 to 18 | 24 | 33 |
| trips, and their looks | 40 | 47 | 51 |
| labels, and their replay | 12 | 22 | 22 |
| receipts | 11 to 21 | 21 | 27 |
| segments, parcels and cells | | 31 | 37 |
| the feed: rendered, decoded, and in the log | | 39 | 20 |
| triage, and its roster | | 31 | 39 |
| **all, with what is smaller** | **299** | **433** | **470** |
| **resident** | | **514** | **545** |

The peak comes 1 to 2 s after a close. The coordinator's is in the minute in which all groups begin. At other moments, these came on top of the standing bytes:

| work | bytes a vehicle | when |
|---|---|---|
| carrying the stored roster forward, and filing the alerts | 31 | every three minutes, on every node. It met the third node's return, and made the peak of **612** |
| young files that triage has asked for | up to 39 | while many vehicles are silent |
| scrubbing | up to 17 | All copies read a file at the same instant |
| making an archive file and a checkpoint | 25 | twice in each slice |

## A wrong guess: the allocator

Resident less live was 60 to 115 bytes, so we suspected the pool's gaps. We traced every large block of three nodes at 3M vehicles, and replayed the traces with [other rules](experiments/pool-replay.rs).

| bytes a vehicle in large blocks, before groups form | |
|---|---|
| live at the true peak | 347 |
| **the smallest gap that fits, as today** | **359** |
| the lowest gap that fits | 365 |
| a stretch of their own for blocks of over 256 KiB; 1 MiB | 373; 391 |
| huge pages moved to where they are needed, at no cost | 359 |

So the gaps were 3%, and 7 to 10% after a failure, when moving pages would save 15 bytes. Five samples a second had missed the true peaks by about 15 bytes.
The rest is the program's 45 MB, about 90 MB that mimalloc holds whatever the fleet, and that **the peaks of small and of large blocks add up,** even if they come at different times.
So a second of many small blocks costs as much as holding them for good.

**The gaps grew to 12% once tracks and trips were changed in place.** Pages that are written afresh in each slice had kept filling the gaps. A second trace then gave 314 bytes live and 351 touched.
The lowest gap gave 341, moving pages 342, and a stretch for large blocks 373 to 378. No rule won in both traces, so the rule stayed.

## What each change gained

| change | before | after | method |
|---|---|---|---|
| Receipts lie in runs by slot, and name their `received` by a number | 21 bytes a vehicle at the peak | 12 | the sampler, at 1.5M and 3M |
| The roster is carried a group at a time, by sorting the events | 30, in small blocks | 11, in large ones | the same. At 8M it reached 17 |
| A roster that was asked for once is not kept | 20 on a new coordinator, for good | 11 | the same |
| Triage's stands are boxed, and members' lists have no spare room | 25 | 19 | the same |
| Young files are read in turn, and each is dropped once it is searched | 39 | 12 | the same |
| The feed keeps half as many rendered bytes, and fewer decoded slices if they are huge | 17 rendered; 14 decoded | 15; 9 | the sampler, at 8M |
| The sleepers' table is a tree of packed leaves | 103 for each sleeper | 66 | the sampler, on one node whose million vehicles all fall silent |

Scrubbing takes turns too, and the control log's files are sized before they are written. Those were not measured apart.

**Near the limit,** the allocator gives back all free memory four times a second, in pieces of 64 KiB. At 12M that took 6.4 of the survivors' 108 core-seconds after a kill. They now stay below that band.
[Another rule](experiments/give-back-the-excess.patch) gave back only the excess over 15/16 of the limit, in whole huge pages, and all as before if those did not suffice. **It was left out.**
With it `burst` and `overload` passed, at 499 and 498 MiB, the latter slowly. But the lead moved often, and after that flood [the coordinators passed their memory](bugs/N820-coordinators-pass-their-memory-in-overload.md). We do not know that it was the cause, and its gain was not timed.

## The whole

With these changes, and with those of the store, the trips and the segments up to `f9f2e976`, one run at 8M gave:

| bytes a vehicle | `3bd1bf76` | now | goal |
|---|---|---|---|
| live between slices | 299 | 276 | |
| resident before groups form | 417 to 427 | 385 to 393 | |
| the coordinator, healthy: live; resident | 433; 514 | 354; **439** | 400: **missed** |
| the others, healthy: resident | 465 to 471 | 413 to 426 | |
| the survivors, through the kill and the return: live; resident | 497; 612 | 404; **506** | **missed** |
| the returning node is ready, s, under a profiler | 24.6 | 21.7 | 10: **missed** |

**A vehicle now reserves 440 bytes.** The rule had been the largest healthy node's peak less the 192 MiB that are set aside, which is 414. A failure's peak is 481 by that rule, of which some is free memory that would go back.
So 15.1M fit three nodes of 6,553 MiB, and 16M would pass the limit in a failure. One run of 12M peaked at 442 bytes a vehicle while healthy, and at 506 through the failure, which is 5,785 MiB.
**No larger fleet was run,** so 15M may pass the limit in a failure too. The route model was empty.
`node/tests/memory.rs` counts what a simulated cluster allocates, which was 383 bytes, and fails unless that is 75 to 90% of the reserve.

## The CPU

**The archive is hardly cheaper.** Its files are the same, byte for byte, on three seeds. In one pair of runs of the `archive` example, gathering took 14 ns a fix in place of 22.
In three more, on a far busier machine, the medians were 19 and 20, and 35 for both with the packing. Copying under the lock fell from 1.5 to 0.8. Writing the receipts was not timed.

The sleepers' table took 2 to 5 µs for a vehicle that wakes and pauses, and 1 µs for a late position, in `what_the_table_costs`. Two fifths of that was finding the row, so pauses are now entered in the order of the IDs.
Neither that step nor the old table was timed. An edit had searched the old one three times, and unpacked and cloned its row.

## What is left

| bytes a vehicle | next step |
|---|---|
| about 40 in the pool's gaps | Make a file in pieces, so that nothing needs 60 MB in one. Or give tracks' pages blocks of one size |
| 25 to 30 of triage, in small blocks, on top of the pool's peak | Pack its roster and stands as the sleepers are |
| 30 to 40 for making a file and a checkpoint | Write each part as it is made. The IDs are copied twice, and the state is held while the file is made |
| up to 28 for a survivor's whole files | Find where a young file's blocks lie when it is written, not by reading it again |

**A return** took 26.5 core-seconds in its first 14 s. Page faults were 7.2 of those, at about 2 s a GB on this virtual machine, and decoding and storing the recent fixes 11.
One pass in slot order over all three files should nearly halve the latter: it would index the packed tracks by slot, and merge each page once.
A copy that then gets a snapshot has also loaded its own checkpoint for nothing, which takes most of the first 4 s.
