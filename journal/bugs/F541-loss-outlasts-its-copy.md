# F541: a lost file stays on record after its copy has moved

State: fixed

**Found by** the developers (models), in the simulation, while checking whether the deletion of a log's folder has [F420](F420-move-stops-the-node.md)'s race with a repair. It was not shown on real processes.

**How it showed.** The race for the folder does no harm: at each of 30 moments of a repair, the node runs on and no file is left. But a search that found no good copy, and ended after the deletion, recorded a loss for a log that the node no longer held.

**Cause.** Deleting a copy clears its losses once, and a reader may outlast it. Only a restart would have cleared the record.

**Fix.** A discarded copy records no loss (`note_lost`, in `replica/src/files/loss.rs`).

**Test.** `a_repair_that_outlasts_its_copy_leaves_no_file_and_no_loss`, in `replica/tests/cluster/members.rs`, fails without the fix.

**Cost.** None.
