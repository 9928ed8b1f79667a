# F88: a second node takes half of a lone node's shards as their only copy

State: fixed

**Found by** an independent tester (a model), on leads from reading: the tester's script
`leads/second_node_takes_single_copies.py`.

**How it showed.** The second machine of a growing cluster was set up anew before the third came. Half of the shards went with its
disk, with fixes from before it had joined.

**Cause.** Balancing moved copies without regard to how many a shard had.

**Fix.** Balancing leaves an only copy where it is. A second node holds nothing until a third machine has joined, and then all
logs go to three copies at once. A drain still moves an only copy, since the operator asks for that.

**Test.** `placement.rs`: `a_second_node_takes_no_only_copy`.

**Cost.** A cluster on fewer than three machines no longer spreads its shards over nodes that join. Shards that 0.4.0 has moved
stay where they are.

**What else was tried, and what is left.** A second voter was ruled out: every write would need both machines, and emptying the
second would stop the cluster, which is this very story.
