# F49: one burst of new vehicle IDs took most of every node's memory for good

State: partly fixed

**Found by** an independent tester (a model), on overload and memory: the script `stress/burst-of-ids-keeps-memory.py`.

**How it showed.** After 2.35 million IDs had come and gone, and a restart, nodes of 512 MiB had 343 MiB in use. A fleet that had fitted before was refused for memory.

**Cause.** A shard's table of slots never shrinks, and checkpoints keep the empty slots. That is about 120 bytes for each ID of the largest burst ever.

**Fix.** The limit of [F50](F50-large-fleet-passes-memory.md) bounds the burst, so the slots take at most about a fifth of `memory`, and a later fleet uses them again. The script passes, with 465 MiB where a new cluster has 392.

**Test.** That of F50.

**What remains.** The slots are still never given back, and a folder in which a burst has already happened keeps them. Log entries name vehicles by slot, so every copy must shrink at the same entry. That needs a cluster version, and has not been tried.

**Expected failure.** `a_shard_gives_back_the_memory_of_the_vehicles_that_it_forgets` in `detect/tests/statuses.rs` forgets 50,000 vehicles, saves the shard and loads it.
