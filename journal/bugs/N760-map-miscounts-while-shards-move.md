# N760: the live map misses or doubles vehicles while shards split or merge

State: fixed, with [partial reads](../partial-reads.md).

**Found by** an independent tester (a model). Release 0.6.1 has it too.

**Steps.** Start three nodes with `--shards 4 --clock-speed 6`, and have 400 vehicles report every 5 s. Ask a random node for `/console/map` every 0.3 s.
Give `convoy admin shards 1`, and 10 s later `shards 4`. For about a slice after an order, some answers have a wrong `total`: 508 and 586 on this release, 106 and 694 on 0.6.1.
With 3,000 vehicles under load, answers on both lacked up to four fifths of those in view. With a real clock and one node asked, it did not show in four orders on each.
Exports, tracks, verdicts and `verify` were right in the runs under load.

**Cause,** by reading. `node/src/read/sight.rs` adds up each shard's snapshot, which may be 5 s old and does not say which ranges the shard held.
If a range has moved between two shards' snapshots, its vehicles are in both or in neither. `dispatch/src/console/map.rs` then keeps that answer until the next slice.

**Fix.** Each snapshot names its ranges, and is taken again when the shard has others. The caller asks again until the answers cover each range once.
