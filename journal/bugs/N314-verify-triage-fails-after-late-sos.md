# N314: `verify --triage` failed after a late SOS without GPS

State: fixed

**Found by** an independent tester (a model), with a script on the real program.

**How it showed.** With no fault, the reference put the SOS at an earlier `door` alarm, and the cluster elsewhere. No release has it.

**Cause.** `scan` and `verify` took every row with an alarm, or over 45 s old, for a late one, even if it had been saved.

**Fix.** A row counts as late only if it is not saved.

**Test.** `a_row_that_was_saved_is_no_late_one`, in `cli/src/triage.rs`.

**Cost.** None.
