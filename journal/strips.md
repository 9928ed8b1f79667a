# Clustering in strips

**Problem.** Scattering and clustering, twice a slice, took 242 of a point's 2,920 ns at 8M vehicles. The first clustering lies between a slice's close and its alerts.
An owner unpacked all its segments, sorted their indexes by a grid, and fetched each at random: see [the kernel](clustering-kernel.md). A prototype, by a model, showed that a strip of latitude fits in the cache.

**Choice.** Sources sort their segments by part and by *strip*, 2.9 km of latitude, before the close. An owner unpacks one strip at a time from all its parcels, sorts it from west to east, and compares 16-bit positions.
One sure link for each segment comes first, with no branch. Only pairs that may join two sets are then looked at singly. Cells, ghosts and the stitch are as they were.
Dense strips, crowds, the antimeridian and densities above 3 go to the old sweep and its tree.

## Method

Old and new code ran in turn in one process, on one thread, and their labels were compared in every run. Figures are the least thread CPU time of 3 to 5 runs, in ns a segment, with 12 sources and 6 parts.
The machine was a virtual Zen 5 with a load of 50 to 100 on 32 cores, so only figures in one row compare. Inputs are one slice of a preset, at seed 3, and synthetic crowds that stand.
The thresholds were chosen on these inputs. `cargo run --release -p convoy-reference --example cells` times the same stages.

## Results

| input | scatter, before the close | cluster, after it | all |
|---|---|---|---|
| `continent`, 8M | 28 → 24 | **95 → 47** | 129 → 76 |
| the same in three other runs, the worst last | 22 → 21; 29 → 27; 27 → 25 | 100 → 43; 97 → 51; 81 → 49 | 128 → 71; 130 → 87; 113 → 81 |
| the same, held to AVX2; to SSE4.2 | 27 → 25; 22 → 32 | 97 → 50; 106 → 69 | 129 → 81; 134 → 108 |
| `peak`, 2M | 23 → 22 | 74 → 54 | 103 → 82 |
| the same with 400,000 more in 100 m | 23 → 17 | 72 → 53 | 98 → 73 |
| the same at a radius of 400 m | 22 → 17 | 117 → 126 | 143 → 147 |
| the same at density 5 | 21 → 22 | 251 → 227 | 277 → 253 |
| 400,000 alone, on one point | 17 → 13 | 35 → 43 | 56 → 60 |
| 400,000 alone, in 100 m | 26 → 22 | 93 → 92 | 124 → 119 |
| 400,000 alone, in 1 km² | 68 → 63 | 163 → 135 | 235 → 202 |
| 200,000 alone, at 2,000 a km² | 41 → 27 | 125 → 134 | 172 → 166 |
| a jam of 20,000 alone: north to south; west to east | 43 → 29; 47 → 31 | 104 → 114; 106 → 71 | 154 → 150; 161 → 108 |

So the prototype's third was **not reached**: all stages take 0.6 of what they did, and the work after the close half. A crowd with no fleet around it costs the same in all, but up to 10 ns a segment more after the close, for one more copy.

"All" adds the replies and gathering them, about 6 ns. A parcel takes 17.8 bytes a segment, against 17.4: latitudes got shorter, and keys longer.
An owner holds about 12 bytes a segment while it works, in place of about 60 (estimated), unless its strips are dense.

## Where to make the one pass at random

Segments come in the order of slots, and are needed in the order of place. A small program timed the ways to do that, for 32-byte items out of the cache:

| ns a segment | to order | to move |
|---|---|---|
| the source gathers 667,000 in sorted order | 2 to 3 | 4 to 7 |
| the source deals them to 3,000 or 6,000 lists | | 6 to 9 |
| the owner deals 1.3M to 500 lists | | 4, and then reads them again |

They cost about the same. The source won, since it works before the close, and the owner then needs no copy of its part. So strips inside the owner (C1 of the design) and sorted parcels (C2) were built as one, and have no gains apart.

## What each later change gained

| change | gain |
|---|---|
| Prefetch into the second cache in the source's gather | packing, 14 to 7 ns |
| Find doubts by the *means* first, and then by all three positions | **None.** Half of the 24 steps back had a hit, since means reach 180 m |
| The same by the *ends* | about 2 ns of 10 |
| A dense strip goes to the sweep whole, by a sample | 400,000 in 100 m: from 46% slower than before to 14%. 2,000 a km²: from 43% to 8% |
| Exports and imports as plain words, and no sort of a list that is one piece | 40,000 in 1 km²: from 15% slower in all to 9% quicker |
| Dense from 112 in reach for a third, not 160 for half | radius 400 m: from 9% slower to 4% |

Wrong guesses:

- **That a crowd could be left over at no cost.** Loading, numbering and copying it took 45 ns a segment, out of the cache, before the old path began.
- **That the test of pairs is the cost.** Sixteen segments look back 24 places on average, have one doubt, and need half an exact test. Loop exits that cannot be predicted cost as much.
- **That the prototype's list of far segments was needed.** A segment whose end is 4.4 km from its mean gets an endless reach and no sure link, and takes the usual path.

Not taken from the prototype: segments of 32 bytes on the wire, which would nearly double the bytes between nodes; and laying wide segments further south, which saves 4% of the carrying.

## The floor, and what is left

A segment must be read once (32 bytes, about 2 ns), moved once at random (5), packed and unpacked (6), sorted in the cache (4) and compared (8). That is about 25 ns, and the prototype took 39 with no packing.
The profile is now flat. In ns: doubts 8, the source's gather and packing 9, the two sorts 7, sure links 3.5, unpacking 4, numbering and summing 7, labels 6.

Next steps:

1. An amendment compares all segments with those that were sent, after the close: 7 ns. The store knows which it has revised.
2. Half of the pieces are single vehicles. Dropping those that touch no edge would save about 3 ns.
3. Dense strips could be cut into thinner ones, in place of the sweep. Only then would the sweep serve densities above 3 alone. Those still cost 250 ns.
4. With hundreds of sources, a parcel has few segments in each strip, and the gain is gone: 218 ns against 207, with 500 sources and 64 parts of 2M vehicles.

`scan` now groups its small shards into sources of 32,768 segments, and has two parts a thread, not 16 at least. For 200,000 segments, 49 sources and 16 parts took 113 ns, and 4 and 2 took 59.

**`scan` missed its goal of twice 0.6.1's rate.** On one thread, 600 s of `continent` at 200,000 vehicles ran at 1.21, 1.03 and 1.23M fixes/s, against 0.91, 0.88 and 0.95M, in turn on the busy machine. The group events are the same bytes.

| seconds, in the last pair | read | ingest | segments | routes | clusters | second judgement | chaining | all |
|---|---|---|---|---|---|---|---|---|
| 0.6.1 | 2.4 | 2.8 | 1.0 | 3.5 | 2.0 | 2.7 | 1.1 | 15.8 |
| `4612f071` | 1.3 | 2.4 | 1.1 | 3.1 | 1.2 | 2.1 | 0.8 | 12.2 |

Routes, ingest and both judgements' segments are now over 60% of it. Its shards still have about 1,600 vehicles each, a size that was chosen for the old store and the old labels. [Larger ones](merging-in-place.md#scan) followed.

## How it is checked

`cells/tests.rs` runs each level of vector instructions against trying all pairs, where coarse positions wrap around, at strips' edges, near the poles and at the antimeridian. All levels must give the same parcels.
`crates/reference/tests/clusters.rs` and `events.rs` are unchanged.
