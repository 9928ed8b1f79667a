# F190: an acknowledged gathering that drives or creeps off stays acknowledged

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/resolved-gathering-drives-off.py`.

**How it showed.** Two handled gatherings moved 900 m, too little or too slowly to become convoys. Their rows changed, and nobody was told.

**Cause.** Triage changed the concern of a current alert, and kept its raising.

**Fix.** A gathering that becomes a creeping group is raised anew, as one that becomes a convoy is.

**Test.** `a_gathering_that_moves_on_is_raised_anew_once`, in `triage/tests.rs`. The test of convoys that stop and go took the last raising for the first. It now asks at the same slice as before whether each is an alert, and later whether it creeps.

**Cost.** A group that was raised at a red light and then creeps on is sent twice.
