# What a crowd adds

**Problem.** 40,000 vehicles in 1 km², added to 2M, may add at most 20% to the wait for alerts. On three small
machines they [added 31%](scaling-again.md#crowds-and-jams), but those machines drift by 25% by themselves.

## Measuring without the drift

    MIMALLOC_PURGE_DELAY=-1 cargo run --release -p convoy-detect --example crowds -- SEED

It drives the plain fleet and six crowded ones side by side. Each step of a slice runs seven times on one thread,
with the fleets in turn, and counts with its least time. A stage takes as long as the busiest of six cores, with 12
shards and six cells. The figures are means of four slices in which the crowd is already a group.

This is the work alone, without the network or the revision of segments. The waits that it leaves out hardly
grow with a crowd, so it overstates a crowd's share.

Seed 77, which we had not tuned on, on a quiet AMD EPYC, in ms:

| added | scatter | cluster | nominate | reduce and resume | all | more |
|---|---|---|---|---|---|---|
| nothing | 6.5 | 21.7 | 4.2 | 2.7 | 36.7 | |
| 40,000 in 1 km² | 6.6 | 22.0 | 4.4 | 2.7 | 37.3 | **2%** |
| 40,000 in 100 m x 100 m | 6.5 | 22.0 | 4.5 | 4.0 | 38.6 | **5%** |
| 40,000 on one point | 6.6 | 21.6 | 4.4 | 3.8 | 38.0 | **4%** |
| 400,000 in 1 km² | 8.3 | 39.3 | 5.2 | 3.4 | 58.1 | 59% |
| 400,000 in 100 m x 100 m | 7.8 | 36.4 | 6.4 | 20.8 | 73.4 | 100% |
| 400,000 on one point | 8.6 | 27.7 | 6.3 | 17.1 | 61.6 | 68% |

So the 31% was drift. The code before the change below gave 4, 8 and 4% on this seed. Four runs of seed 1 on a busy
machine gave -2 to 6%, but for one 20%, on one point at a load of about 40, which did not come back.

We had guessed that the tree made the crowd's cell slow, and that the plan should weigh cost in place of count. But a
crowd of 40,000 costs about 60 ns a segment when it is whole, as plain traffic does. We left the plan alone.

## A passer-by in a leaf

With seed 1, 400,000 in 100 m x 100 m took 66 ms to cluster, though the crowd alone took about 30. The largest functions
of the tree were `children` and `link_leaves`, which a crowd of a few cliques should hardly reach.

A leaf can hold some of the crowd and a vehicle that is driving past. It is then never one set, and leaves were
never opened, so the crowd's side was opened instead, down to its last leaf, once for each such leaf. Now a leaf
with several sets is opened when it faces a single one.

| seed 1, cluster stage, ms | before | after |
|---|---|---|
| nothing added | 19.8 | 19.7 |
| 40,000 in 100 m x 100 m | 21.6 | 18.9 |
| 400,000 in 100 m x 100 m | 65.9 | **28.1** |
| 400,000 in 1 km² | 35.1 | 33.3 |

Seed 77 gained nothing, presumably since nothing passes its crowd so.

## What is left at 400,000

Ten times the crowd adds 18 to 35 times the milliseconds. A small one is evened out over the cells, and a large one cannot be:

- A tight crowd is one cell, and one block for one reducer. That reducer reads all its restless members, and all
  its members when an event needs their names.
- The square kilometre is cut, and each cut copies a strip of 120 m or more, which is a large share of it.
