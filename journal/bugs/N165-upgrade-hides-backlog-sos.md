# N165: upgrade hides backlog SOS

State: fixed

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** An SOS in a backlog raises nothing if 0.6.0 raised a later one of that truck.

**Cause.** `adopt_old_alarms` takes the eight days before the latest alarm for told, as 0.6.0 did (N53).

**Fix.** Only the time that 0.6.0 saved counts as told.

**Test.** `a_press_from_before_one_that_release_0_6_0_has_told_is_raised`, in `triage/tests/corpus/alarms.rs`. The script that first showed it fails without the fix, and passes with it.

**Cost.** An earlier alarm that 0.6.0 did raise is raised once more, if it is sent again after the upgrade. Its state does not say which those were.
