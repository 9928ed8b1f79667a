# K38: `verify --triage` fails after an outage

State: fixed

**Found by** a tester (a model), on real nodes.

**How it shows.** All nodes stop for 200 s while a watched truck drives. The cluster rightly raises no silence, since it was not listening.
`convoy verify --triage` then expects one, and exits with 1 on every later run, for it always checks the cluster's whole life. `convoy verify` alone is not affected.
The tester also once saw a difference in an alert that a muted zone had had raised anew. That has no script.

**Cause.** Triage has one input that is not in the log: whether the cluster was taking fixes. The coordinator reads that from the status (`dispatch/src/triage/intake.rs`)
and does not keep it. The replay in `triage/src/local.rs` takes every slice for `Intake::Open`. It is not given the mutes either.

**Fix.** Triage enters its rules and its intake in a [ledger of inputs](../triage-as-a-function.md#the-ledger-of-inputs), and the replay reads that. It now compares `muted` too.
Guessing is no fix: a slice without fixes may be an outage, or the silence of a fleet's only truck, and the alert is owed in the second case.

**Tests.** `a_replay_finds_the_same_after_a_stop_of_all_nodes_and_with_a_mute`, and `tests/known-bugs/cluster/fixed/K38-verify-triage-after-a-stop.py`.
