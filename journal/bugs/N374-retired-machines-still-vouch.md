# N374: a restore on drained machines undoes an erasure with no warning

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** A shard moved to new machines. The old ones were drained and removed, and a vehicle was erased. A restore on the old ones exported it, with no warning and no wait for the store.

**Cause.** A node stopped vouching only for the logs that it gave up while it was being drained ([N128](N128-restore-on-retired-machines.md)), and not for those that had left earlier.

**Fix.** A node that is not active stops vouching for every log that it does not hold.

**Test.** `tests/known-bugs/cluster/fixed/N374-*.py`, seen to fail.

**Cost.** Such a node lists a folder for each log at each change of the topology. Without a store the erasure is still undone, now with the warning.
