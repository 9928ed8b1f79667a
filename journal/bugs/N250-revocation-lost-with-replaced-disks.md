# N250: a restore brings a revoked token back, if the disks were replaced since

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Each disk was replaced in turn after a revocation. After a restore in place the token worked, with no warning.

**Cause.** A revocation was written to the journals once. No log has it, so a new disk never got it.

**Fix.** Each copy of the control log reads every member's journal once after it starts, and keeps the revocations. Once it has heard most holders, its journal vouches for them, as a shard's does.

**Test.** `a_revocation_outlasts_the_replacement_of_each_disk_and_a_restore`, in `simulation/compaction/restored.rs`.

**Cost.** One call to each member, from each copy of the control log that starts.
