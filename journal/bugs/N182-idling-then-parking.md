# N182: a truck that idles and later parks is called frozen

State: fixed

**Found by** an independent tester (a model), on the real program.

**How it showed.** Its position wavered through a halt of two minutes, and was pinned once it had parked. All 40 such trucks raised `frozen`, and none its plan's `stop`. No release had it.

**Cause.** An attempt at [W6](W6-frozen-slow-tracker.md) assumed that a tracker which wavers at one halt does so at all. Many pin their position only with the ignition off.

**Fix.** That attempt is undone, with its test. Such a truck sends the very fixes of one that freezes.

**Test.** `a_tracker_that_wavers_while_idling_may_repeat_where_it_has_parked`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** W6's rest covers wavering trackers again.
