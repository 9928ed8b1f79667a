# N474: a period that is confirmed across a failover reaches no journal

State: fixed

**Found by** an independent tester (a model), in the fix of N370.

**How it showed.** The coordinator was killed a few milliseconds into `retain`. The order was confirmed, but in 12 of 81 kills no journal got it.
A restore of an earlier backup then had the shorter period, with no warning.

**Cause.** The order is logged first and written to the journals afterwards. The next coordinator knew the repeat by its receipt, and answered at once.

**Fix.** A repeat also writes the order's periods down, unless a later order has replaced them (`Command::serve` in `node/src/cluster/steward.rs`).

**Test.** `the_repeat_of_an_order_puts_its_periods_…` in `simulation/compaction/restored.rs`, seen to fail. It removes the journals' entries in place of the kill.

**Cost.** A repeat waits up to 2 s for a silent node or store, as the first try does.

**Limits.** An order that is never answered or repeated can still be in force without being in a journal.
