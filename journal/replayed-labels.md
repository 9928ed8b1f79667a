# Labels replayed from their changes

**Problem.** Chaining took 116 ns of a point at 8M vehicles, and advancing 126. Every copy of a shard kept 24 bytes of sums for each vehicle, and rolled them in each slice. Only the source reads them.
Every copy also looked vehicles up by ID, and worked out a segment for each group's banner.

**Choice.** A shard keeps two columns of marks, each slice's changes, and a bit for who has a label. A source replays the changes for 512 slots at a time. An outcome names slots, and carries the bearers' places.
Checkpoints have the same bytes as before. Outcomes are of version 4, and the earlier ones are converted as they are read.

## Results

One slice of `continent` at 2M vehicles in 3 shards, seed 4, from saved shards, on one thread. The least thread CPU time of 6 runs or more, on a machine with a load of 200 on 32 cores.
The three builds gave the same events and the same checkpoint, also after a change of settings with each kind of tag.

| ns a vehicle and slice | before | with the replay | and the other two changes |
|---|---|---|---|
| nominate | 69 | 43 | 28 |
| reduce, both rounds | 13 | 12 | 12 |
| recall | 12 | 8 | 9 |
| second judgement and outcome | 8 | 7 | 8 |
| advance, on each copy | 30 | 26 | 7 |
| **all, with three copies** | **193** | **149** | **78** |
| bytes a vehicle and copy | 31 | 15 | 15 |
| bytes a vehicle: first round; second; outcome | 4.5; 1.1; 0.75 | the same | 3.9; 1.2; 0.90 |

The other two changes touch different rows:

- **Slots and places in the outcome** took advancing from 26 to 7. The banners' segments were 10 of that. Each candidate now sends its key.
- **Outlooks in the second round** took nominating from 43 to 28. A source worked one out for every vehicle that moves in a cluster, and reducers threw nearly all away. The first round now has 18 bytes for each, and a reducer asks for the sets that may form.
  So a slice with such a set needs a second round. A large fleet has one in every slice anyway.

## Not as in the prototype

The prototype expands each slice's changes into vectors of 16 marks, and sums labels times secrets. Only about 6% of marks change in a slice, so here each change is applied singly, and only the flags are worked out on vectors.
That needs no instruction that only AVX-512 has. The two were not timed side by side. A digest is a sum of keyed hashes of the changes, which unlike a linear one has no weak differences of labels.

The prototype replays again for the second round. Here the first keeps 32 bytes for each candidate, about 40% of a shard, until the outcome. That is less than the digests that it replaces.

Wrong guesses:

- **That rolling the sums was most of advancing.** It was 4 ns of 30. The design's smallest step, the outcome, was the largest.
- **That a runner's digest could not equal a block's.** With every label 0 they did, and a wanted block brought prospects with it. Three comparisons with the reference caught it. They now have different keys.
- **That digests are stored nowhere.** The tags of a change of settings are, and a copy may replay the change after an upgrade. Their digest stays as it was, in `history/tags.rs`, and a test pins 0.6.1's values.

## The floor, and what is left

A source must read each label and key (8 bytes), the two columns and the changes (15), and about one change a vehicle. That is about 6 ns. It sends 7% of the vehicles, each with two cache misses: about 3 more.

| ns | what | next step |
|---|---|---|
| 13 | the replay: changes 5, candidates' pasts 4, flags 2 | All but the flags could be done before the close |
| 10 | marks, twice, which read every segment for one bit | The store could give a bit for "moves" as it makes segments |
| 10 | writing candidates, with their IDs and banners | Most are bearers of groups that do not change. Send IDs only in the second round |
| 21 | reducing and recalling | |
| 7 | advancing, which is mostly the search for vehicles to evict | |

The two columns take 8 of the 15 bytes, and 60% of their marks are empty. As changes from nothing they would take 3.5.
