# N1006: keys overflow during a very large split or merge

State: fixed. Found by a review of the code (a model). It was not run on a cluster, which takes millions of vehicles and over 512 shards.

**How it would show.** A key is a slot times the count of shards, rounded up to a power of two, and has 31 bits. The first handover towards 1,024 shards could widen every key while a shard still had 2.1 million slots. Labels then alias, and groups are wrong. A merge does the same: shards grow large while the last one still has a range.

**Fix.** The coordinator aims at a count that leaves half of the keys free, and goes on once the shards are equal. Before a split it asks for the slots, since a shard keeps those at night. Refusing the order would not do, because the fleet may grow before the ranges move.
It costs such a fleet a second round of moves. Nothing changes below a million vehicles a shard.

**Test.** `no_shard_runs_out_of_keys_*` takes 25 million vehicles from 3 shards to 1,024 and back.
