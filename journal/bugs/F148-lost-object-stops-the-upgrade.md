# F148: one lost object stops the rolling upgrade

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator2/lost_object_stops_upgrade.py`.

**How it showed.** With one object deleted, `status --wait` never passed after the first node's upgrade, and backups were refused.

**Cause.** A regression from the fix of F122. A node may not ask the others about an object before cluster version 2, and reported that as a problem. So the problem waited for the upgrade, and the upgrade for the problem.

**Fix.** Until the version has risen, a missed object is no problem, as in 0.4.0. A warning would not do, since 0.4.0's `status` takes every problem of a node for a reason to wait. Reads of the object fail meanwhile,
and it is listed as lost within seconds of the rise.

**Test.** `a_lost_object_does_not_hold_up_an_upgrade_and_is_named_after_it`, in `simulation/compaction/lost.rs`. Its nodes are all of this build, and offer only version 1 until their restart. The tester's script has the real 0.4.0.

**Cost.** A mistyped `history_store` does not show in status during this upgrade.
