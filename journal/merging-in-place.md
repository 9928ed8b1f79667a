# Merging in place, and the rest of the store's cost

**The goals were missed.** They were 250 ns a point and 30 bytes a vehicle off [the store](the-store.md), and half of its work between a close and the alerts.
It lost about 130 ns and 15 bytes. In the benchmark, the work after a close fell by 45% when healthy, and by about 30% after a failover in a backlog.

## The problem

On nodes at 8M vehicles, merges took 205 of a point's 2,260 ns, segments 161, applying and verdicts 113, and packing 110.
In the slice of a kill, the survivors spent 760 core-ms on merges after the close, 600 on segments, and 370 on a new leader's heads and verdicts.

## Figures

`cargo run --release -p convoy-detect --example store -- 600000 SEED` with `MIMALLOC_PURGE_DELAY=-1`, at `3bd1bf76` and at `60014a18`, on the seeds 11 to 13, which nothing was tuned to.
The machine was very busy, and one program differed by a quarter from core to core. So **each pair ran at once on one core**, and the times are the threads' own. All hashes of verdicts and segments were equal.

| ns a point, three copies, means: old → new | clean | 0.1% wild | speeds and UUID-long IDs | a backlog on new leaders |
|---|---|---|---|---|
| packing | 75 → 43 | 77 → 43 | 171 → 71 | 75 → 49 |
| verdicts, with a new leader's heads and the merges that they force | 37 → 33 | 40 → 34 | 49 → 43 | 109 → 87 |
| followers' appending | 21 → 18 | 22 → 19 | 39 → 37 | 26 → 24 |
| merges, with receipts | 199 → 172 | 213 → 193 | 202 → 194 | 194 → 187 |
| of that, the source's at the seal | 28 → 14 | 30 → 15 | 29 → 14 | 26 → 20 |
| segments, both judgements | 132 → 87 | 204 → 163 | 131 → 88 | 78 → 52 |
| revising | 12 → 8 | 32 → 29 | 12 → 8 | 30 → 12 |
| sleepers and eviction | 23 → 7 | 23 → 8 | 22 → 8 | 18 → 10 |
| **all** | 499 → 370 | 610 → 488 | 627 → 448 | 529 → 421 |
| each run | 532; 484; 480 → 399; 358; 353 | 671; 570; 589 → 540; 458; 466 | 576; 686; 618 → 424; 472; 449 | 553; 514; 520 → 447; 419; 396 |
| bytes a vehicle and copy, mean | 247 → 236 | 248 → 238 | 265 → 253 | 241 → 229 |

The bytes leave out about 4 more, by which the allocator rounded up a page's heads. The gains were not measured on nodes by themselves.

## Each change

These are from single runs beside the build before, and are good to about a fifth.

| change | gain |
|---|---|
| A merge before the close leaves a spare word for each 64 fixes of a track. A later one writes into that, and moves the next few tracks if it lacks room. | the seal's merge, 28 → 14 ns. It costs a source about 7 bytes. |
| A page is repacked in place, 32 tracks at a time, and not through a copy of the whole | **no time that could be seen** |
| All of a vehicle's unusual fixes are sorted and inserted together | **little**: in a backlog, the merges fell by 4% in all |
| An index of lines, searched by one minimum, and IDs as three words | packing, about 15 ns; 2 to 6 bytes, since its size is no power of two |
| A bit for each slot that was lately heard, so that packing reads no head | packing, about 5 ns, which come back in the verdicts. On nodes the head had left the cache between the two. |
| Looking up one run while another is packed | packing, about 10 ns |
| Prefetching long IDs | not timed by itself. Packing gained 70 ns more with UUIDs than without. |
| Doubtful fixes are judged after the rest of their block, and heads are prefetched a block ahead | verdicts, about 10 ns together |
| The bits of slices heard lie apart from the heads, and are tested 16 at a time | sleepers and eviction, 23 → 7 ns |
| Heads of 16 bytes with those bits, in an allocation of just 4 KiB | 8 bytes |
| An inbox shrinks to a quarter after a merge, and grows back in one step | by calculation, 15 bytes on a source just after the close, which is when a node needs most. It costs about 4 ns. |
| Narrow tracks' arithmetic in a frame of their own, with no wrapping; 16 lanes; no bounds checks in the loads | segments, about 25 ns |
| Picks on explicit vectors | segments, 20 ns |
| `revise` through the lanes, and splicing in place | in a backlog, 30 → 12 ns |
| A new leader reads eight fixes of each track, without a branch, and takes any earlier time for doubtful | its pass, by about half |

## The roofline

A core of this machine changed memory in place at 18 GB/s, and a random line cost 6 to 10 ns with prefetches. So a repack's floor is 9 ns a track, and three copies' merges need about 22 ns a point, and 30 to sort and append.
They take three times that. One copy's 57 ns are about: repacking 20, appending and testing smoothness 14, sorting 9, receipts 10, and inserting 4.

The generator's trackers report every 1 to 30 s, so half of the tracks have ten fixes or fewer, and one in eight has over 32. Each loop over a track's length is then mispredicted.

## What failed, and wrong guesses

- **That the merge waits for memory.** A fleet of 30,000 costs as much a point as one of a million.
- **That it is then bound by instructions.** A third fewer in the repack and the append gave about 5%.
- Runs of 24 words in the repack, and of 16 stamps in the lanes, suit a fleet that reports every 8 s. On the mixed fleet, 32 is no slower.
- Prefetching from the second cache into the first, a few tracks ahead, gave nothing.
- Receipts in the order of slots at first cost 25 ns more, since the pages had pushed the rows out of the cache. An arrival now carries all that a receipt needs.
- **Long runs of prefetches into the nearest cache are mostly dropped.** In a small test, a random line cost 41 ns in runs of 128, 20 ns with prefetches into the second cache, and 12 with one of those for each row.
  Yet packing was slower with one for each row, since the work between two was too long for their address translations to overlap.
- An inbox that grew in four steps cost 10 ns in copying.
- With 16 lanes, the compiler unrolled the picks of the ends and left them scalar. That was a sixth of the segments' time.
- The prototype's figures are from a processor with vectors twice as wide as this one's.

## scan

Its shards had about 1,600 vehicles. On one thread, one shard of 200,000 took a tenth less than 120, reading aside. Now there are four a thread, one for a lone thread, and none with over 262,144 fixes a slice.
A lone shard's rows are not dealt.

**It still misses its goal of 2.2M fixes a second.** 600 s of `continent` at 200,000 vehicles took 9.8, 9.4 and 9.2 s of user time on one thread, against 12.9, 12.6 and 12.1 s at `3bd1bf76`.
That is 1.6M a second against 1.2M, in pairs on one core of the busy machine, with the same events. It includes gains in routes and clusters. The profile is flat: segments are the largest part, at about a tenth.

## What is left

1. Segments are not made inside the merge. A new source would save one read of its tracks.
2. A copy that merges as it folds in a slice keeps 10 s of fixes that expire at once: up to 7 bytes. The search for sleepers would have to read the inbox, or do without those fixes.
3. Both judgements' segments in one pass share their loads and three of five curves: about 25 ns, for 12 bytes at the peak.
4. Records have 24 bytes, and a UUID 48 more. IDs at one stride for a whole shard would save 7 bytes, or 35 and a miss.
5. Cleaning scans a rough view twice from end to end, and wild fixes come mostly on long tracks. The second scan could keep near the first's rough steps.
6. In a backlog a link of 14 bits is too short, so a repeat forces its bucket's merge.
7. A leader still logs IDs during a merge.
8. Only a copy without tracks would halve the merges' cost, and a failover would pay for that.
