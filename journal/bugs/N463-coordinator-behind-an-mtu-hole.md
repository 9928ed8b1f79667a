# N463: a coordinator whose network drops large packets holds back every alert

State: [fixed](../three-stops.md). What follows is from before that.

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it shows.** A relay stalled the coordinator's connections at their first write of over 1,400 bytes, as a wrong MTU does. With 9 to 33 lightly loaded nodes, no slice was published until the fault ended.
It did not show with 3 to 6 nodes, where the coordinator was replaced. Nothing is lost.

**Cause.** Its tasks never arrive, while its heartbeats do. `Coordinator::drive` blames the workers and tries for ever, and `is_fit_to_lead` does not ask whether it publishes.

**Left to try.** Hand over once a slice is overdue after attempts with different workers. A slice is also overdue in overload, where a handover only adds work, so that needs the fault scenarios at length.

**Expected failure.** `tests/known-bugs/open/N463-*.py`.
