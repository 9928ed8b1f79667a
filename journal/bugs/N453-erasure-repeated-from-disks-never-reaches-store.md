# N453: an erasure that a restore has repeated from the disks is undone by the next restore

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A vehicle was erased while the store was down. A restore on the same machines kept it erased, but a second one on new machines exported it.

**Cause.** The first restore stored the erasure under its own name, and a drill's erasures bind nobody else.

**Fix.** As for [N452](N452-leader-that-missed-a-revocation-never-stores-it.md): the leader of a restored shard copies the erasures on its holders' disks to the store, each under its author's name.

**Test.** `an_erasure_that_a_restore_has_from_the_disks_reaches_the_store` in `crates/node/tests/simulation/compaction/journals.rs`, seen to fail.

**Cost.** One more listing of the store for each new leader of a restored shard.
