# N426, N427: after `trust-disk` with a dead store, alarms wait for it

State: fixed

**Found by** an independent tester (a model). Both came with the fix of [N254](N254-trust-disk-with-a-dead-store.md), and were never released.

**How it showed.** An SOS from the outage was deferred, and a tracker that sends in order never got past its first old point (N426). After a split, a new watch stopped triage and every webhook (N427).

**Cause.** Late positions waited for the erasures in the store. So did triage's reads of a shard that had given a range away.

**Fix.** The wait in ingest was undone. Triage lists such a shard by a call of its own, 167, which does not wait.

**Tests.** `tests/known-bugs/cluster/fixed/N426-*.py` and `N427-*.py`, both seen to fail.

**Cost.** What N254 lists as left.
