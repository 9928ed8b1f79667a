# F277, F278 and F279: clocks that the cluster doubts still date reads and the log

State: fixed

**Found by** an independent tester (a model), on the operator's tools, with the scripts `operator/F277-log-from-skips-entries.py`, `F278-reads-under-doubted-clocks.py` and `F279-old-clock-switches-triage-off.py`. 0.4.0 has all three.

**How it showed.** The cluster started with its clocks a day behind. An export was logged under that date, and `/v1/log?from=` left out earlier entries for good (F277). Until the clocks were corrected, a muted alert was in New,
an incident's export had no fixes, and a vehicle had never been seen (F278). With clocks 40 days behind, a look at the console was noted as that old, which switched triage off (F279).

**Cause.** That of [F240](F240-set-under-doubted-clocks.md): a node that has not been told the time gave its own clock's to every front end. The earlier fixes made single callers wait, which reads cannot do.

**Fix.** Such a node now judges its own clock by the rule for a start. If that is not credible, front ends get the time at which the cluster last ran: the node's note or the instant before the first unpublished close, whichever is later
(`node/src/cluster/holdover.rs`). Status and the elections still go by the clock. [F341](F341-more-on-doubted-clocks.md) has what this missed.

The last published close was tried first, and lost: a mute that was set after it had not begun.

**Test.** `readers_and_the_log_get_the_time_of_the_stop_while_the_clocks_are_doubted`, in `simulation/clocks.rs`, fails without the fix. The three scripts pass.

**Cost.** Under slow clocks, an export or a webhook's change is dated at about the stop.
Entries that an earlier release has misdated stay.
