# F57: a machine that dies at the founding leaves shards without a leader

State: fixed

**Found by** an independent tester (a model), on storage: the tester's script `storage/machine_dies_at_founding.py`.

**How it showed.** One of five founding nodes died just before the shards were placed. Seven of twelve never had a leader, and no
slice was published.

**Cause.** A new copy recovers like a restarted one, and needs every founder's answer, because a disk from before the founding
looks just the same.

**Fix.** A node that has heard from the coordinator, in this run, that no shard exists yet cannot have forgotten anything about
one. Its new copies skip recovery, and a majority elects a leader. The coordinator confirms its lead before it gives such news.
The same holds for the control log on a seed that has itself seen all seeds empty.

**Test.** `simulation/returns.rs`: `a_machine_that_dies_as_the_shards_are_placed_stops_none`.

**Cost.** One round trip for each heartbeat until the shards are placed.
