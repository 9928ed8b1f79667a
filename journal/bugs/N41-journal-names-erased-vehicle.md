# N41: the store's journal keeps an erased vehicle's ID in plain text

State: fixed

**Found by** an independent tester (a model), with the script `admin/journal-names-erased-vehicle.py`.

**How it showed.** After an erasure had ended, its shard's statement in the bucket held the ID. 2 of 2 runs.

**Cause.** A statement is a copy of the catalog, and is written while the erasure is still pending there.

**Fix.** A statement leaves out the pending erasures, which no reader of it uses. Each sweep also rewrites a statement that has any,
of its own timeline or a taken one, which clears those of 0.6.0.

**Test.** `the_journal_in_the_store_names_no_erased_vehicle`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** A shard that has had an erasure reads its statement every ten minutes.
