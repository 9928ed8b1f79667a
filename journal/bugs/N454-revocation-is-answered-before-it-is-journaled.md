# N454: a revocation of many tokens is answered before the journals have it

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 1,000 tokens of one name were revoked, and all nodes were stopped at once. A later restore brought 570 back, with no warning.

**Cause.** A revocation waits at most 250 ms for the journals, which sync one file for each token. No log records what they still lack.

**Fix.** The answer waits for most disks, and for the store while that takes more. A disk syncs its folder once for any number of entries: see [one set of orders](../one-set-of-orders.md).

**Tests.** `tests/known-bugs/cluster/fixed/N454-*.py`, and the end of each run in `simulation/compaction/going_back.rs`.

**Cost.** A revocation that too few disks take is in force, but gets 503.
