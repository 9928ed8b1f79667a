# F303: `verify --starting-points` finds a difference after a restore on 0.4.0

State: fixed

**Found by** a review of [F79](F79-verify-calls-a-right-cluster-wrong.md) (by a model), as a lead, and shown by a developer (a model).

**How it showed.** With nodes of 0.4.0, this release's `verify` went on from a point of the history that a restore had discarded, and named a route event that the cluster rightly lacked. So did every later run.
A backup of 0.4.0 that is restored on this release was not affected.

**Cause.** A node of 0.4.0 gives nothing by which to tell a restore.

**Fix.** With such a node, `verify` checks a difference again without the earlier points, and saves a new one. If retention or an erasure rules that out, it still fails, and says that the point may be the cause.
Going on without route events there would pass a real difference.

**Test.** `a_starting_point_from_before_an_untold_restore_is_no_difference`, in `cli/tests/processes/backup.rs`, fails without the fix.

**Cost.** With nodes of 0.4.0, a real difference is reported only after a check from the first slice.
