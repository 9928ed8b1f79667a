# H14: a recent file that all copies have lost stops its shard

State: open. No fix has been built.

**Found by** a developer (a model), in the simulation.

**How it shows.** If two copies restart within minutes of that loss, the shard and all alerts wait until the file is put back. No order gives the file up.

**Cause.** A checkpoint leaves out the recent fixes, and takes them back from the archive.

**Why the file is not simply skipped,** by reading. The log's later entries name vehicles by slots, and a slot is freed when its vehicle has no fixes left.
A copy without the file would free other slots than the leader did, and could store fixes under the wrong vehicles. A fix needs an order that keeps the shard's history and begins its state anew.

**Expected failure.** `open_h14_…` in `simulation/losses.rs`.
