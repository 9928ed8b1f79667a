# N475: a missing lease is reported as an original that has run again

State: fixed

**Found by** an independent tester (a model). The fix of N436 caused it, and no release has it.

**How it showed.** After `take-over`, the cluster got a new, empty `history_store`. Status said that the original "has run since", and `status --wait` failed. The original had not run.

**Cause.** The watch took any change of the lease for a renewal, also its absence.

**Fix.** It reports only a lease that is there and differs (`watch_rivals` in `node/src/history/takeover.rs`).
A missing lease still stops the deletion of objects, with the same message, as in 0.6.0.

**Test.** `an_owner_does_not_take_a_missing_lease_…` in `simulation/compaction/restored.rs`, seen to fail.

**Cost.** None.
