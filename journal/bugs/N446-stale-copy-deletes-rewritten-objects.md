# N446: after `trust-disk`, a copy that missed an erasure loses the shard's history in the store, and deletes it

State: fixed, as [going back](../going-back.md) tells. What follows is from before that.

**Found by** an independent tester (a model). 0.6.0 has it too.

**How it showed.** One node was down while an erasure rewrote the objects. The other two disks were then lost. After `trust-disk`, every object that had held
the vehicle was listed as lost, with all other vehicles' fixes. About 90 s later the sweep deleted the rewritten objects as strays.

**Cause.** A log read only other timelines' statements. Its own told what had become of the objects, and its next deletion overwrote that.

**Fix.** A leader also inherits from its own statement. A sweep that misses an object does so first, and deletes nothing until that is done.
No sweep deletes a later form of an object that the catalog lists and the store lacks, even if no statement explains it.
Such a log lists objects from beyond its catalog's version, which no sweep takes for strays. So for a new erasure it first moves its version past them, by empty edits.

**Tests.** `a_last_copy_lists_the_objects_…` and `a_last_copy_that_finds_no_statement_…` in `simulation/compaction/restored.rs`.

**Cost.** A leader reads its own statement every 10 minutes, and lists its objects once more in a sweep during an erasure.
The first erasure after `trust-disk` takes one entry of the log for each edit that the copy had missed.

**Limits.** Objects with history that the copy never received are still deleted as strays. That is the loss which `--accept-loss` accepts.
For about a second after the order, while the leader lists the new forms, an export can still get 409, and status can show a file as lost. The tester's script exports at once, and sees that.

A tester (a model) has since seen the final tests fail with this fix switched off.
