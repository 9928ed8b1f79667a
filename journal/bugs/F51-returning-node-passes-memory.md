# F51: a node that returns goes far past its memory while it catches up

State: fixed

**Found by** an independent tester (a model), on overload and memory: the script `stress/returning-node-passes-memory.py`.

**How it showed.** Three nodes carried 4 million vehicles. One was killed and came back 50 s later, and its peak was 440 to 880 MiB over `memory`, where 256 are allowed.

**Cause.** Read from the code, and not profiled. All of a node's copies are behind at once, and each did three large things with no regard to the others. It held a fetched file twice, as chunks and whole.
It built a snapshot's state beside its old one. And if it caught up from the log, it came to a checkpoint together with the others and ran on while that waited for its turn, so that the checkpoint kept the old trips, labels and archive rows.

**Fix** (`replica/src/turns.rs`, `applier.rs`). A node fetches 64 MiB of snapshots at a time, and installs large ones one at a time. Work that takes over 10 s loses its turn and goes on, so a slow link or a lost file stops no other copy.
A copy that is behind waits until its checkpoint is made before it applies more, unless an earlier one is still being saved.

**Tests.** `the_copies_of_a_node_that_returns_install_large_snapshots_in_turn` and `a_copy_that_catches_up_from_the_log_does_not_run_ahead_of_its_checkpoint` in `replica/tests/cluster/snapshots.rs`. The turns at fetching have only the test of `Turns`.

With the tester's script, made to watch for 45 s in place of 25, the returning node peaked at 2,783 MiB before and 2,287 after, where `memory` is 2,300. That is one run each, and the three changes were measured together.
On a very busy machine the bug did not show in 25 s, since the node was still loading.

**Cost.** A node with many cores catches up more slowly than it could. One copy's state is still held twice, which matters on a node with very few, very large shards.

**Tried, and failed.** A copy that is behind first waited until its checkpoint was on disk. On a slow disk it then never caught up, as `a_slow_transfer_finishes_while_checkpoints_keep_coming` showed. So it was if it waited only for the making, but behind an earlier save.

**Not taken.** Dropping the old state before the new one is built. Readers would see an empty shard, or wait for as long as a missing file does.
