# F421: a deposed coordinator gives a status from before answered orders

State: fixed

**Found by** an independent tester (a model), who was checking a record of requests under random faults, with the script `record/F421-status-of-a-deposed-coordinator.py`.

**How it showed.** The coordinator was paused for half a second, and its successor answered a `drain` or an `erase`. The old one then gave a status without it, on which `status --wait` could pass.

**Cause.** Status went by the node's own belief that it leads, which outlasts a short pause.

**Fix.** A majority confirms the lead before each status (`node/src/read/status.rs`).

A read barrier was not used, since it also waits until the log is applied. Status must answer while that is slow, and a leader has applied every order that it has answered.

**Test.** `a_coordinator_gives_no_status_that_no_majority_stands_behind`, in `simulation/stale.rs`, fails without the fix. The script passes.

**Cost.** One round among the control log's copies for each status.
