# N136: a restore undoes the erasure of a restore that took over on 0.6.0

State: fixed

**Found by** an independent tester (a model), with the script `old-takeovers-erasure-is-undone.py`. It came with the fix of N132, and no release has it.

**How it showed.** On 0.6.0, with no store: backup, restore, `take-over`, erasure. After the upgrade, a restore of that backup exported the vehicle again.

**Cause.** Only owners' erasures are repeated. 0.6.0 noted an owner only in the store, and the disks got the note only at a later takeover or erasure.

**Fix.** Each copy of a shard that has taken over writes the note, in the loop that keeps its disk's journal up with its catalog. So does a node that was down for the order.

**Test.** `an_owner_that_the_disks_do_not_name_enters_itself_when_it_starts`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Weighed and dropped.** Going by the control log: the upgrade marks it as live in an old drill too (N131), whose erasures would then count.

**What is left.** The owner must have run this release once. If it ended on 0.6.0 and had no store, its journal looks like a drill's: status warns of its erasures, and they are not repeated.
