# Cheaper routes

**Problem.** At 8M vehicles, routes cost 231 ns a point and 110 bytes a vehicle with an empty model, and more with a grown one. The aim was half the CPU with a grown model, and 45 bytes.

**Result: both are missed.** CPU fell by 26 to 34%, and a vehicle's state from 72 bytes to 35. With trails and a source's assessment, routes take about 58 bytes a vehicle at 8M, by a sum that was not measured on a node.

## Method

`evaluate cost --preset continent --vehicles 400000 --seed 11 --shards 4` ran for an hour with `--save`, which gave a model of 167 MB and 85% of trips scorable. Each build then went on from there with `--load`, for twelve slices.
The builds ran side by side on three cores of a machine with two to three times as many busy threads as cores, and the times are thread CPU time. One build's total varied by up to 14% between runs.
*Three nodes* counts the looks and the outcome once, revising twice, and advancing and learning three times. All builds read the views of the store as it was before its inboxes.

Every build gave the same digest of all events and lessons. The first and the last also agreed over six hours of another seed with stuck trackers, lights, closures, rush hours, late fixes, noise and a model that kept forgetting.

## What each step gained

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

## Wrong guesses, and what was not built

- We expected cache misses to be nearly all. After the first prefetching the profile was as flat as before: no function has a tenth.
- Step 1 at first prefetched every moving vehicle's view. With an empty model nobody reads those, and looks were slower than before.
- **Trips by slot** would save the 12 bytes of hash and prefix, and the 9% of an empty model's cost that hashing and sorting take. But a trip outlasts its slot by six hours, so lost trips would need a second home, and every order that depends on the hash would stay.
- **Learning once.** Turning a trip into visits is a third of learning, and the rest is writing each node's own tiles. Sending the visits would save about 6% of the whole, for a lesson about three times as large.
- **A burst.** A second look now goes the same batched way as the first, where each used to wait for memory alone. That was not timed.

## What is left

A travelling look reads about 20 lines, at 8 ns each in batches, and does about 1,000 instructions of geometry: about 0.5 µs by estimate. It takes 3 µs here, on shared cores.

| share of three nodes' time | what | next step |
|---|---|---|
| a quarter | learning | the same in any design until [models are by origin](routes-for-the-whole-fleet.md#the-next-step) |
| a sixth | decoding views into vectors, and testing them for a stuck tracker | have the store give a view's length, and its fixes without a vector. `Fleet::view_len` is ready for the first |
| an eighth | advancing | change a state in place when its mask stays the same; keep trails' steps in pages |
| an eighth | companies, half of them for vehicles that stand | keep a standing vehicle's verdict while its tiles have not changed |

A recorded trip's trail takes about 260 bytes, which is 17 bytes a vehicle at 8M and 120 at 2M. Steps of varying length would take about a third off.
