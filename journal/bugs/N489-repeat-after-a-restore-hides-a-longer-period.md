# N489: a repeated `retain` makes a restore ignore a longer period

State: fixed, as [going back](../going-back.md) tells. What follows is from before that.

**Found by** an independent tester (a model). It came with N474's fix.

**How it shows.** A `retain 1h` from before the backup was repeated with its idempotency key, on a restore whose store was down. The store's later `retain forever` was then ignored.

**Cause.** The repeat is journaled as the restore's own order, and such an order stands.

**Why N474's fix stays.** Without it, a failover alone can lose an order from the journals. This needs a repeat across a restore, and a dead store.

**Expected failure.** `tests/known-bugs/open/N489-*.py`.
