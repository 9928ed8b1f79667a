# N427: after `trust-disk` with a dead store, a new watch stopped triage if shards had split

State: fixed

**Found by** an independent tester (a model). It came with the fix of [N254](N254-trust-disk-with-a-dead-store.md), and was never released.

**How it showed.** A shard had split in the last hour. One new watch then stopped triage, and so every SOS and webhook, until the store was back.

**Cause.** Triage's reads of a shard that had given a range away waited for the erasures in the store.

**Fix.** Triage lists such a shard by a call of its own, 167, which does not wait.

**Test.** `tests/known-bugs/cluster/fixed/N427-*.py`, which was seen to fail.

**Cost.** What N254 lists as left.
