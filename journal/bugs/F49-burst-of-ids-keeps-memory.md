# F49: one burst of new vehicle IDs took most of every node's memory for good

State: fixed

**Found by** an independent tester (a model), on overload and memory: the script `stress/burst-of-ids-keeps-memory.py`.

**How it showed.** After 2.35 million IDs had come and gone, and a restart, nodes of 512 MiB had 343 MiB in use. A fleet that had fitted before was refused for memory.

**Cause.** A shard's table of slots never shrinks, and checkpoints keep the empty slots. That is about 120 bytes for each ID of the largest burst ever.

**First fix.** The limit of [F50](F50-large-fleet-passes-memory.md) bounds the burst, so the slots take at most about a fifth of `memory`, and a later fleet uses them again. With it the script passed, with 465 MiB where a new cluster has 392.

**Second fix** (`detect/src/shard`). A shard gives back the free slots at the end of its table, once they are a quarter of it and no label of the last minutes names them. It also does so when it loads a checkpoint, which mends old folders.

We had thought that this needs a cluster version, since log entries name vehicles by slot. But a new vehicle takes the lowest free slot, so it gets the same number whether or not the free ones at the end exist.
Checkpoints still list every slot, at a byte each, so a copy that has shrunk saves the same bytes as one that has not.

**Test.** `a_shard_gives_back_the_memory_of_the_vehicles_that_it_forgets` in `detect/tests/statuses.rs`. The tests of equivalence compare copies that shrink at different times. The tester's script was not run again after the second fix.

**Limit.** A vehicle that came during the burst keeps the slots below its own until it has once been silent for about two minutes. Moving it would need a cluster version. A start holds one shard's empty slots for a moment.
