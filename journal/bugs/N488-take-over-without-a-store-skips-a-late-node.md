# N488: a `take-over` that gives up its store skips a late node's journal

State: fixed

**Found by** an independent tester (a model). It is a gap in N451's fix.

**How it shows.** A token that only a late node knew to be revoked worked after the takeover.

**Cause.** `go_on_without_store` does not call `hear_all_disks`.

**Fix.** Either kind of takeover has the coordinator read every disk first: see [one set of orders](../one-set-of-orders.md).

**Tests.** `tests/known-bugs/cluster/fixed/N488-*.py`, and the end of each run in `simulation/compaction/going_back.rs`.

## The flag did two things

`--without-lease` let webhooks go on without a dead store. It also ended the wait for that store's erasures and revocations, so an operator who wanted pages got erased vehicles and revoked tokens back.

It now does only the first, and its answer names the second. That has a flag of its own, `--without-journal`. `--accept-loss` was weighed for it, but if the store came back just then, that flag would delete later history.

**Cost.** A script that gave `--without-lease` to end the wait needs the new flag.

**Test.** `a_takeover_without_a_lease_brings_back_nothing_that_a_dead_store_knows_to_be_gone`, in `simulation/compaction/restored.rs`.
