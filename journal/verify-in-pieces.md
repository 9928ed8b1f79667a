# A `verify` that keeps up

## The problem

On 0.5.0, `verify` took 15 minutes and 18 GB for 7 minutes of 12M vehicles. Our first guess was the export. A profile at 500,000 vehicles showed
something else: about 70% of the time went to the R-tree, mostly in growing clusters. In the hot spot, each of 36,000 parked vehicles searched a box of 360 m, on one thread, twice a slice.

Two more costs follow from the code, and appear only in large fleets. From 10M vehicles on, one slice was clustered at a time, mostly on one thread for each judgement. And a stretch of
20M fixes was then one slice, while a node reads a whole file of a minute or more for it. Nothing else ran during the export.

## What changed

| change | meant for |
|---|---|
| A cluster grows by looking close by first, and as far as it reaches only when that finds no more. | crowds |
| The unchanged `dbscan` runs on bands of latitude, of 30,000 segments and a margin of three reaches. A union-find joins them. | every core, and trees that fit in a cache |
| Trips are scored while the slice is clustered. | the longest step that is left on one thread |
| A past slice keeps 5 bytes a vehicle, not 20, and a fix takes 20, not 24. Fewer slices are clustered at once. | memory |
| Two stretches of a minute or more are fetched ahead, from the nodes in turn, and wait compressed on disk. They are not sorted, since every fix must be saved anyway. | the export |

The reference shares nothing more with the cluster than before. A test compares the bands with the whole on 200 random scenes.

## Figures

31 slices of `sim --preset continent --vehicles 500000`, about 18.5M fixes, from one node. The check had four cores of a very busy machine, so only CPU and memory compare well.
The two builds checked different runs of that traffic, since the rule changed slightly between them. The changes were not timed one by one.

| | runs | CPU | wall | peak memory |
|---|---|---|---|---|
| before | 1 | 505 s | 195 s | 2.0 GiB |
| after | 2 | 148 and 151 s | 62 and 63 s | 0.94 GiB |

That is 8 µs a fix, so keeping up with 16M vehicles would take about 16 cores, if it scales. The main thread, which works out heirs and compares the events, has 2% of the CPU time.
What is left is mostly the R-tree's searches and the cleaning of views.

## Not built

- **Pieces of time.** Each needs six minutes of warm-up and the whole fleet's memory, and routes cannot be cut at all.
- **Pieces of the fleet, to bound memory whatever its size.** Groups cross any border, and the route model is one. So memory still follows the fleet.
- **Exporting the stored blocks as they are.** It would spare the nodes all decoding, but needs a new form of export.
