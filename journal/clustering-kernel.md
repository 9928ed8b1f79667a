# The clustering kernel

The data, machine and caveats are those of [cell-plan.md](cell-plan.md). Times are the `cluster` stage
for all 6 parts on one thread.

## Problem

Two segments are neighbours if both ends are within a reach that depends on both slacks: a
four-dimensional problem with uneven radii. 55% of the peak fleet is in clusters of five or more, mostly
in depots, and the rest is thin. It sits between a slice's close and its alerts.

## Options, side by side

Best of 24 runs each, taken together.

| kernel | ms |
|---|---|
| a lazy k-d tree for everything (the first version) | 453 |
| grid sweep for everything | 179 |
| **sweep, with the tree where over 512 candidates overlap** | **126** |
| the same with a threshold of 128, 256, 1,024, 2,048 | 136, 138, 129, 134 |
| the same with AVX2 instead of AVX-512 | 138 |
| the same with SSE2 only | 165 |
| the same with columns of a quarter or half a reach, not an eighth | 135, 138 |
| the same with rows of 1.3 radii, not 3 (wrong answers) | 131 |

The sweep puts 16 consecutive segments in vector lanes and tests each candidate against all of them in
`f32`. Pairs in the band where that could be wrong get the exact test, so all three instruction sets
gave the reference's labels.

All stages together take 76 to 95 ns a segment (0.15 to 0.19 s a slice) at best on the shared machine.
PyPI's `dbscan` (Wang, Gu and Shun, 2020) took 4.3 s on one thread and 1.0 s on eight for the starts
alone, without slack.

## Wrong guesses

- **That high-slack segments need their own pass.** Nine in ten segments have under 10 m of slack, yet
  the grid is sized for 180 m. The last row above is the most that a separate pass could gain, before
  paying for it: nothing. The time goes to cache misses and joining sets, not to candidates.
- **That the allocator would keep the pages.** With 2.2 s of rest between runs, clearing pages was about a
  quarter of the profile, and mimalloc's purge delay did not change that share (the profile includes
  start-up). A small pool of arrays, with prefetching and dense piece numbers, took a rested run from
  112 to 90 ns a segment. The pool went again once the allocator [kept memory](memory.md#every-block-was-padded).
- **That higher densities could use the tree alone.** One query a segment took 4,200 ns a segment at
  density 5. Counting with the sweep takes 380.

Branching on each candidate's result cost more than testing 64 of them blindly and then visiting the
hits: 160 ms against 125 to 140, a change that also vectorised the search for a block's window.

## How it is checked

`crates/reference/tests` compares it with a textbook DBSCAN on an R-tree, over random settings, plans and
shapes: lattices with ties, both edges of the map, the antimeridian. 11,000 seeds of single slices and
1,700 of whole event streams have passed. Both tests fail when the halo is about halved. On the 260 s peak file
(65M rows), `scan` and `reference` print the same 179,026 events.

The reference took 129 s and 11.7 GB for that file's 25 slices under a load of 80: about 20 s of CPU a
slice. It clusters up to 16 slices at once, since growing a cluster is sequential.
