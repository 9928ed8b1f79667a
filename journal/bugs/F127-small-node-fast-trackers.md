# F127: a small node still passes its memory if vehicles report every second

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes to calls and ingest.

**How it showed.** Beside two nodes of 4 GiB, one of 256 MiB reached 586 MiB under 250,000 vehicles at one fix a second, and was still growing.

**Cause.** The fix of [F52](F52-small-node-passes-memory.md) counts 600 bytes a vehicle. These hold over 2,000, in their recent fixes. A shard takes known vehicles' fixes while two copies have room.

**Fix** (`ingest/leader.rs`, `ingest/newcomers.rs`). A shard counts the fixes that it holds. It refuses more while any one copy says that it is over its memory, *and* the shard is larger than its share of that copy's memory,
at 300 bytes a vehicle and 24 a fix. The first condition keeps a wrong estimate from refusing what fits. The second keeps a node whose size never falls from stopping ingest for good, since fixes expire.

That rule refused loads that fit, and [F212](F212-small-node-stops-ingest.md) changed both of its conditions.

**Test.** `a_small_node_that_is_over_its_memory_is_sent_no_more_fixes_than_that_holds` in `node/tests/simulation/full.rs`. Its gauge never falls, and ingest comes back all the same.

In the tester's script the small node now peaks at 445 MiB, where 512 are allowed. With 16 bytes a fix, which is about the mean, it reached 508: a fix costs more in its first minute, while the archive holds it too.

**Cost.** A node that is too small for the load now stops its shards' ingest until fixes expire, which takes up to two minutes, and again whenever it is full. Status names it. Stopping that node lets the other two go on.

**Limit.** A node that is down limits no fixes, so it can return to more than it has room for. Its shards then refuse until that has expired. The same holds for a small node that joins, and for the copies that a dead node's peers take on.
