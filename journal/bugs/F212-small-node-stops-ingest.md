# F212: one node that was a little over its memory stopped all ingest

State: fixed

**Found by** an independent tester (a model), who tried to break the fix of [F127](F127-small-node-fast-trackers.md): the scripts `one-node-a-little-over-stops-ingest.py` and `export-on-one-node-stops-ingest.py`. No release had that fix.

**How it showed.** With nodes of 4 GiB, 4 GiB and 256 MiB, 400,000 vehicles at the default rate stalled for 27 s, and 79,000 fixes were late. The manual allows 447,000. Exports from one of three equal nodes stalled ingest for 21 s.

**Cause.** One copy stopped its shard once it was a byte over `memory`, if an estimate agreed. The estimate came to 700 bytes for an ordinary vehicle, where vehicles are let in at 600, so it always agreed near the documented limit.

**Fix** (`ingest/leader.rs`, `ingest/newcomers.rs`, `health.rs`). One copy stops its shard only if all of these hold:

- The shard has over 20 fixes for each vehicle that the copy has room for. An ordinary vehicle has 17, so the largest fleet that is let in stays under that.
- The node is 128 MiB over `memory`, which is half of its headroom. It tells its peers so, in the words of its pressure.
- Most of the shard's copies have more room. Copies with the same room fill together, and the rule of the majority bounds them, as in 0.4.0.

**Tests.** `a_fleet_that_fits_a_small_node_is_served_whatever_that_nodes_gauge_says` and `one_node_that_is_well_within_its_headroom_stops_no_fixes` in `node/tests/simulation/full.rs`, and a unit test in `newcomers.rs`.
F127's test there now expects the new bound: 80,000 fixes, where it was 75,000.

**Cost.** A node that is too small for its load peaks higher than under the first rule.

**Limit.** Any more room counts. So a node with slightly less than its peers still stops ingest, if its vehicles report more often than the manual allows for its `memory` and something else takes it 128 MiB over.
