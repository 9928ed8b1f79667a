# F472: an export stands still for a minute, and says nothing

State: fixed

**Found by** a tester (a model), as a lead, and shown by a developer (a model) on real nodes.

**How it showed.** A file of history was deleted on two nodes while the third was down. `convoy export` printed nothing for 63 s, and then failed. Neither it nor a node's log named the file.

**Cause.** The wait is meant: an export cannot resume, so it gives a holder 60 s to come back. But the command reported only when a batch came, and the node only when it gave up.

**Fix.** The command reports by the clock. After 5 s without a fix it prints the cluster's problems, which name the node that is down (`cli/src/commands/export.rs`).
After 3 s the node logs the file and the holder that does not answer (`node/src/history/read.rs`).

Failing at once lost, since a holder that restarts would then break off every export.

**Test.** `an_export_that_stands_still_says_so`, in `cli/tests/processes/export.rs`, fails without the fix.

**Cost.** A call for the status every 5 s of a wait. A client of the HTTP API still sees only a pause.
