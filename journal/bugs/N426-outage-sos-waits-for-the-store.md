# N426: after `trust-disk` with a dead store, alarms wait for it

State: fixed

**Found by** an independent tester (a model). It came with the fix of [N254](N254-trust-disk-with-a-dead-store.md), and was never released.

**How it showed.** An SOS from the outage was deferred, and a tracker that sends in order never got past its first old point.

**Cause.** Late positions waited for the erasures in the store.

**Fix.** The wait in ingest was undone.

**Test.** `tests/known-bugs/cluster/fixed/N426-*.py`, which was seen to fail.

**Cost.** What N254 lists as left.
