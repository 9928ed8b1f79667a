# Cheaper routes

**Problem.** At 8M vehicles, routes cost 231 ns a point and 110 bytes a vehicle with an empty model, and more with a grown one. The aim was half the CPU, and 45 bytes.

**Result,** in two rounds. The first took 26 to 34% off the CPU. The [second](#the-second-round) took 59% off the rest with an empty model, 41% half an hour into a fleet of 8M, and 17% with a grown model.
So **the aim is met for a large fleet, and missed with a grown model**: about 40% in all. At 8M a vehicle takes about 42 bytes in the first minutes and 50 after half an hour, by a sum that was not measured on a node.

## The first round

`evaluate cost --preset continent --vehicles 400000 --seed 11 --shards 4` ran for an hour with `--save`, which gave a model of 167 MB and 85% of trips scorable. Each build then went on from there with `--load`, for twelve slices.
The builds ran side by side on three cores of a machine with two to three times as many busy threads as cores, and the times are thread CPU time. One build's total varied by up to 14% between runs.
*Three nodes* counts the looks and the outcome once, revising twice, and advancing and learning three times. All builds read the views of the store as it was before its inboxes.

Every build gave the same digest of all events and lessons. The first and the last also agreed over six hours of another seed with stuck trackers, lights, closures, rush hours, late fixes, noise and a model that kept forgetting.

### What each step gained

| ms a slice, three runs | looks | brief | revising | outcome | advancing | learning | three nodes |
|---|---|---|---|---|---|---|---|
| before | 276 to 296 | 19 | 23 to 25 | 58 to 64 | 14 to 15 | 43 to 46 | 574, 580, 611 |
| steps 1 and 2 | 194 to 198 | 1.5 | 11 to 12 | 38 to 39 | 16 to 18 | 33 to 37 | 422, 423, 406 |
| and step 3 | 186 to 195 | 1.6 | 12 to 13 | 39 to 43 | 17 to 19 | 34 to 36 | 419, 428, 403 |

1. **Packed states, and tiles in one block: 16% by itself,** in one run. A state is kept without its zero words. An assessment keeps the bytes of each change and not a second state. A parked vehicle that is where it was gets no look.
   Numbers are written without postcard, which was nearly all of the brief's cost. That brief has since gone with the standbys, so without it the whole gain is 3 points less.
2. **A directory in each tile: about 10 points more.** A look asks for dozens of lists, most of them empty, and each was a binary search. Cells share one cosine, and a company finds its tiles once.
3. **A table of tiles that can be prefetched, and a second round of loads for those that have left their guide: no gain that these runs can show.** The rows that it does not touch were 5% slower in the same runs, so it may gain about that. It needs a quiet machine to decide. If it gains nothing there, `table.rs` should go back to a hash map.
4. **Nothing is loaded or weighed where the model knows no road.** With an empty model, on another seed and in one run, three nodes took 166 ms before, 138 after step 3 and 120 after this. With the grown model it changed nothing: its one run took 453 ms against 616, with every row 13% slower than step 3's beside it.

**The price.** Advancing takes a quarter longer with trails, and twice as long without, since a batch's states are packed anew. A tile takes 4 bytes more for each slot and has no separate lists. Its memory was not measured, and it counts for what it did, so that a full model forgets the same.

### Wrong guesses, and what was not built

- We expected cache misses to be nearly all. After the first prefetching the profile was as flat as before: no function has a tenth.
- Step 1 at first prefetched every moving vehicle's view. With an empty model nobody reads those, and looks were slower than before.
- **Trips by slot** would save the 12 bytes of hash and prefix, and the 9% of an empty model's cost that hashing and sorting take. But a trip outlasts its slot by six hours, so lost trips would need a second home, and every order that depends on the hash would stay.
- **Learning once.** Turning a trip into visits is a third of learning, and the rest is writing each node's own tiles. Sending the visits would save about 6% of the whole, for a lesson about three times as large.
- **A burst.** A second look now goes the same batched way as the first, where each used to wait for memory alone. That was not timed.

## The second round

The target's fleets are so large that few of their trips meet the model. So there are three cases, each saved by `evaluate cost --preset continent` and continued with `--load`.
`--scale` gives a small fleet the quota of 8M. Builds ran side by side, three times and on each core in turn, on a machine with three times as many busy threads as cores. All gave the same digest of events and lessons.

| case | options | from | scorable |
|---|---|---|---|
| empty | `--vehicles 600000 --side-km 671 --scale 13 --seed 13 --shards 1` | 5 min | 0% |
| young | `--vehicles 300000 --side-km 474 --scale 27 --seed 14 --shards 1` | 30 min | about 8% |
| grown | `--vehicles 300000 --side-km 500 --seed 11 --shards 3` | 45 min | 86% |

| three nodes, ms a slice | empty | young | grown |
|---|---|---|---|
| before | 141, 165, 182 | 154, 162, 209 | 352, 416, 443 |
| step 1 | 117, 134, 143 | 139, 150, 190 | 334, 406, 449 |
| steps 1 to 3 | 58, 70, 75 | 93, 94, 124 | 287, 338, 376 |

1. **States changed in place, and trails in one block: 19, 9 and 2%.** Advancing takes half the time, and an outcome has 46, 36 and 14% fewer bytes.
   - A state is stored in the order of how many vehicles have each field, without the zeros at its end. Reading it is one load and a mask, where it was a loop over sixteen words.
   - A vehicle without a streak changed its fork at every look, and nothing read it. It is now cleared. The origin takes one word, since its high bits are the anchor's.
   - A plain move is three bytes, which a copy applies to seven words where they lie. Only the states whose length changes make a new list.
   - A batch's trails are one block, copied in each round. They had a hash table, a vector each and spare room. A checkpoint now copies them as they are.
2. **Short cuts: about 45% of the rest with an empty model, and about 30% with a model of 20 minutes.** Those are from single runs of steps 1 and 2 against the start.
   - A trip with no company is moved on by a few lines of geometry, if a Bloom filter of squares says that the model knows nothing at either end, or else the tiles' directories do.
   - A stop of under four minutes was judged at every look, by two companies, though the verdict only decides whether the vehicle queues. That was a third of all whole looks.
   - The vehicles due are picked without a branch, and sorted by two rounds of dealing. They carry their sighting along, so a short cut reads memory in order.
3. **Cheaper companies: 7% with a model of 20 minutes and 15% with a grown one,** in one run each. Members are in a small hash table, where each list was merged with them and their flows sorted.
   A stop that its first company finds usual asks no second. Revising reads a view's length without its fixes.

The parts of steps 2 and 3 were not timed alone.

| bytes a vehicle, at 8M | before | after |
|---|---|---|
| states | 35 | 30 |
| trails, at 5 and 30 min | 3 and 17 | 2 and 10 |
| a source's assessment, over three copies | 8 | 7 |
| outcomes since the last checkpoint | 5 | 3 |

States and trails are now as large in memory as saved, which is what was measured. The other two rows are scaled from a sampled heap by the sizes of their items. A fleet that records whole has about 55 bytes of trails a vehicle, and had about 120.

### Wrong guesses

- **The first short cut gained nothing** with a model of 20 minutes. It found the cells round both ends of each move and asked a filter of tiles, which took two to six cosines, and it left the standing vehicles to the whole look.
  Counting the whole looks by kind showed that standing vehicles were the largest, and a filter by plain latitude and longitude needs no cosine.
- We took a young model for a cheap one. But a trip at the edge of what is known loses its guide at every turn, and is the dearest kind. Half an hour in, 8% of trips can be scored and looks cost nearly three times what they did at first.
- **Trips by slot** were again not built. Hashing and sorting are now a fifth of the empty case, which is about 15 ns a point, but a trip outlasts its slot, and outcomes would come to depend on a shard's own numbering.

## What is left

With a grown model the profile is flat, and mostly waits for memory. With an empty one, a look costs about 200 ns here. Its three IDs, three segments and one state are about 170 bytes, or 20 ns of memory traffic.

| share of three nodes' time, grown | what | next step |
|---|---|---|
| a quarter | learning | the same in any design until [models are by origin](routes-for-the-whole-fleet.md#the-next-step). Loading the tiles of several trips together may take a fifth off |
| an eighth | companies | keep a standing vehicle's verdict while its tiles have not changed |
| an eighth | loading tiles | load the lines that a look will read, in stages, and not the first ten of each tile |
| a tenth | decoding views into vectors | a recorder's view is decoded for its look and again for its trail |
