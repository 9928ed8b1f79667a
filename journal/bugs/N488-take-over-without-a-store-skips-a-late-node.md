# N488: a `take-over` that gives up its store skips a late node's journal

State: fixed

**Found by** an independent tester (a model). It is a gap in N451's fix.

**How it shows.** A token that only a late node knew to be revoked worked after the takeover.

**Cause.** `go_on_without_store` does not call `hear_all_disks`.

**Fix.** Either kind of takeover has the coordinator read every disk first: see [one set of orders](../one-set-of-orders.md).

**Tests.** `tests/known-bugs/cluster/fixed/N488-*.py`, and the end of each run in `simulation/compaction/going_back.rs`.
