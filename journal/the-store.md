# The store: inboxes, and one merge a slice

## The problem

In a profile of 0.6.1 at 8M vehicles, storing cost 477 of a point's 2,920 ns over three copies, and segments 236. Each vehicle had a *shelf* with some room, and each fix was put there by itself:
a record of 64 bytes, one or two lines of the track, and a scalar test of smoothness. Sorting a few seconds' fixes by slot ([storing-in-bulk](storing-in-bulk.md)) hid only part of those misses.
A burst made it worse. A new leader read each track at random, a busy one logged its fixes with their IDs, and fixes that came after the seal were stored and then had to be hidden from the slice.

The first run of the new benchmark also showed a cost that nobody had measured: the search for [sleepers](sleepers.md) took 170 ns a point, more than both judgements' segments.

## The design

| part | how |
|---|---|
| inbox (`inbox.rs`) | Every copy appends 16 bytes a fix to a list for each 8,192 slots. Speeds and alarms lie in side lists that most feeds never make. A follower reads nothing of the vehicle. |
| merge (`merge.rs`, `waiting.rs`) | Each page of 256 tracks is written afresh, less its expired fixes and plus its new ones. Smoothness is tested 64 at a time. Repeats are dropped here, and the first of a time stays. |
| the seal | It stores nothing. `merge_sealed` later takes only the rows from before it, so the slice's views have nothing to hide. A copy that is no source merges once, as it folds in the slice. |
| verdicts (`heads.rs`) | As before, 16 bytes a vehicle. The notes are gone: 14 spare bits of a row link to the vehicle's row before. A chain that is too long, or a link that is too far, merges that one list. |
| a new leader | It makes all heads in one pass. A copy that has heads goes on judging until a whole slice passes without a question, so a caller who gives up costs no second pass. |
| packing | It borrows a study's hold on the state. The lock is fair, so once an entry waited for a study, the leader could not read either. |
| sleepers, eviction | A track has a bit for each slice in which it was heard. A set bit proves a fix, and a clear one proves nothing, so any settings and any lag are right, and the usual ones are quick. |
| segments (`lanes.rs`) | An instant's picks are chosen from the four fixes around it. The arithmetic is still the one `segment_of`, which the compiler turns into vectors. |
| readers | Tracks, latest places and alarms search the inbox. Triage's counts read two fixes of each vehicle, and the whole view only if those are near something that was asked about. |

No stored form changed. The prototype knew only the default settings, so these differ from it. Stamps are compared as 32 bits, since instants need not be multiples of 4 ms.
A view's start is an eighth bound. Wide tracks have their own lists, so a shard that lags for hours copies none of them. And a flood is merged once a fifth of a shard's fixes wait.

## Figures

`cargo run --release -p convoy-detect --example store`, beside the same program on `1b8bcf52`. Thread CPU time, three runs each in turn, on seeds that nothing was tuned to.
**The machine was very busy** (a load of 60 to 180 on 32 cores), so single runs differ by a fifth. The hashes of all verdicts and segments were equal in every pair.

| ns a point, three copies: old → new | clean, 1M | 0.1% wild, 400,000 | speeds and UUID-long IDs, 400,000 | a burst on new leaders, 600,000 |
|---|---|---|---|---|
| packing | 73 → 80 | 67 → 72 | 184 → 153 | 73 → 80 |
| verdicts, and the leader's appending | 79 → 38 | 86 → 36 | 93 → 43 | 312 → 119 |
| storing | 430 → 228 | 414 → 239 | 451 → 243 | 490 → 226 |
| of that, the source's at the seal | 31 → 30 | 30 → 31 | 31 → 31 | 11 → 28 |
| segments, both judgements and revising | 153 → 145 | 379 → 220 | 162 → 139 | 110 → 107 |
| sleepers and eviction | 184 → 39 | 179 → 34 | 187 → 36 | 101 → 28 |
| **all** | 919 → 529 | 1,125 → 601 | 1,077 → 613 | 1,086 → 560 |
| bytes a vehicle and copy | 288 → 269 | 293 → 272 | 305 → 289 | 285 → 267 |
| all, each run | 995; 830; 932 → 463; 555; 570 | 1,040; 1,135; 1,200 → 588; 573; 643 | 1,193; 969; 1,068 → 707; 553; 580 | 906; 1,124; 1,230 → 579; 554; 548 |

Those are means. The bytes include receipts, but not the old backlog. The new runs lack the limit on a flood, which a steady fleet never meets.

Each change by itself:

| change | gain |
|---|---|
| inboxes and the merge | storing, with the leader's verdicts and appending: see the table. The two cannot be timed apart, since the leader appends as it judges. |
| the bits of slices heard | sleepers, from about 165 to 12 ns |
| a new leader's one pass, with overlapped searches | the row of verdicts in the burst. The two were not timed apart. |
| four neighbours | **nothing at first** (86 against 92 ns, and 81 against 81). Floats made from bits, and counts by trailing zeros, followed; the second alone gave 7%. On clean tracks the whole gain is within this machine's noise, and far from the prototype's 154 to 64. |
| cleaning only around rough steps | with 0.1% wild fixes, all segments from 461 to 258 ns (one run each) |
| triage's counts, and packing under a study's hold | **not measured.** A profile of nodes had the counts at 190 ns a vehicle. |

The old cleaning and the new gave the same on 300,000 random views, from which they dropped 650,000 fixes. `detect/tests/store.rs` was written first, and passed on the old store.

## The roofline

A merge reads and writes 170 bytes a vehicle. At the 14 GB/s of a quiet core's copying, that is 12 ns, and with 1.25 fixes a slice 10 ns a point. Three copies make 4.5 merges a slice,
so the floor is about 45 ns, and 25 more to append and sort. The copying loop now takes about twice its floor on the busy machine, and waits for memory.
Receipts are about a sixth of the merge. A segment is about 110 vector instructions a vehicle, or 12 ns, but finding its fixes takes as long again, and the loads more.

## What failed, and wrong guesses

- **The prototype's 74 ns for two copies was not reached.** Two of these take about 160. They also keep receipts, and were timed on a far busier machine.
- Records of 24 bytes with the heads apart were to make packing cheaper. It costs the same: the leader's head is now a third miss there, which judging then does not have.
- The compiler merged eight counts of mask bits into one vector, by 16 inserts. That was a quarter of the segments' time.
- A seal that merges only what can bear on the slice is no use to a source. Routes and early warnings read the latest fixes of a view, so nearly every fix bears on something.
- Waiting for the lock in order to pack was dropped on reading. A seal could overtake the fixes that wait, and make them late.

## What is left

[merging-in-place](merging-in-place.md) took up the list that stood here, and has today's.
[H14](bugs/H14-lost-recent-file-stops-a-shard.md), H13, N133, N254 and K42 were not touched by either. For H14, a checkpoint could keep each slot's bits of slices heard, and eviction could go by those alone.
