# The node in layers

## The problem

`Node` had 35 fields and 104 methods, and 73 of 94 files named it. Any file could reach any state, every folder imported every
other, and each new duty edited the same struct.

## The options

| option | verdict |
|---|---|
| A crate for each part | Not tried. The compiler would guard the walls, but most items would become public, and a call could not be defined in one part and served in another. |
| A trait for what each part needs, with `Node` behind all of them | Not tried. The state stays in one struct, and every function becomes generic. |
| **A struct for each part, which derefs to a shared base** | Chosen. Most functions changed only the type of `node`. |

The order is base, history, shard, control, ingest, routes, cluster, slice, read. `crates/node/tests/layers.rs` reads the sources, and
fails if a folder names a later one. It takes 0.01 s. All 195 simulation tests passed unchanged.

## What the circles were

Nearly all were a type in the wrong folder. The control log's share of the route model lay in `routes`, an attempt's name in `slice`, and
erasure, which reads a shard, in `history`. The guess was that `cluster` lies at the bottom. It does not: it starts every kind of copy, and its heartbeat
reports on every part. What all parts wanted from it, the peers and the time, became `base`.

Two calls do go upwards: history asks the control log to count age, and several parts ask for the status. Their messages are defined low, and served high.

`legacy.rs` is in no layer, since it decodes old forms for several parts. Inside `base`, calls, peers and the clock still refer to each other.
