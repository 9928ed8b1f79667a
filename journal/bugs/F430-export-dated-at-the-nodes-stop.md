# F430: a node that returns with a slow clock misdates the log

State: fixed

**Found by** an independent tester (a model), on the operator's tools, with the script `operator/F430-export-dated-at-the-nodes-stop.py`.

**How it showed.** One node was down for two hours, started with a slow clock, and served an export before it had heard the coordinator. The export was logged at the time of that node's stop, and `/v1/log?from=` then left out the entries before it.

**Cause.** [F341](F341-more-on-doubted-clocks.md) let such an entry go by its node's own last run, which is the cluster's only if all stopped together. The date was set first, and then the entry waited for the coordinator.

**Fix.** A node that has not been told the time asks the coordinator's status for the date (`date_entry`, in `node/src/service.rs`). That answers under doubted clocks too, and the date is then no earlier than the last published close or the node's own last run.
Exports, replays and changes to webhooks all use it. It also mends the date of a lone node whose clock is fast.

**Test.** `a_node_that_returns_with_a_wrong_clock_dates_the_log_by_the_coordinators`, in `simulation/clocks.rs`, fails without the fix. The script passes.

**Cost.** One more call for such an entry, until the node has heard the time.
