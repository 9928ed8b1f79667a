# F52: a node with less memory than its peers had no bound of its own

State: fixed

**Found by** an independent tester (a model), on overload and memory: the script `stress/small-node-passes-its-memory.py`.

**How it showed.** Beside two nodes of 4 GiB, one of 512 MiB grew to 1.1 GiB.

**Cause.** A shard takes fixes while a majority of its copies have room, and a follower must apply whatever is committed.

**Fix.** The limit of [F50](F50-large-fleet-passes-memory.md) is that of a shard's smallest copy. From cluster version 2, each node asks its fellows every 2 s how many vehicles a shard may have. The script's small node now peaks at 485 MiB.

**Test.** That of F50, in which the small node leads only some of the shards.

**Cost.** The smallest node limits the fleet of its shards.

**Not taken.** Refusing fixes whenever any one copy is over its memory would bound it under every load. But one faulty machine could then stall all ingest. A fleet that reports often could therefore still take a small node past its limit, until the fix of [F127](F127-small-node-fast-trackers.md).
