# N590: after `start-empty control`, nothing says that the retention of fixes is off

State: fixed. The test is `an_empty_control_log_asks_for_each_period_that_was_in_force`, in `node/tests/simulation/lost_logs.rs`.

**Found by** an independent tester (a model). Release 0.6.1 has no such order.

**Steps.** On six nodes with one shard, order `retain 2h`. Empty the control log's three nodes, start them, and give `start-empty --accept-loss control`.

**How it shows.** Status asks for `retain 2h --only alerts`, which leaves the fixes kept for ever. That was so in every run.
After `retain 2h --only fixes`, status says `kept for ever` and `no problems` (one run). Nothing is lost, but the disks fill, and positions outlast their period.

**Cause** (read). The empty log takes its members' topology, which has the period for alerts. The one for fixes was only in the lost log's state.
`suspend_retention`, in `node/src/control/suspension.rs`, asks only for the periods that it finds. By reading, a stale last copy that has missed the first `retain` is as silent.

**Fix.** Each change of the topology copies the period for fixes into it, and a log that adopts a topology takes both periods before it suspends them.
Asking for an order without naming a period would also have warned every cluster that never had one.
A log that is lost again before the next `retain` asks for nothing, since the topology then says that both periods are off.
