# N254: `trust-disk` while the store is down undoes erasures and revocations until it is back

State: open

**Found by** an independent tester (a model).

**How it showed.** Of three nodes, the survivor had missed both. The vehicle was exported and the token worked, until the store answered.

**Cause.** A log that goes on from a stale copy gives the store 2 s.

**Fix.** None has been built. The log could note in its catalog that it awaits the store, as in [N251](N251-dead-store-lets-a-revoked-token-in.md).
But no disk can vouch for a stale copy, so an outage of two nodes and the store would lock out every sender with an issued token. A cluster that was never restored has no order to end that wait, and would need one.

**Test.** `tests/known-bugs/open/N254-*.py`, an expected failure.
