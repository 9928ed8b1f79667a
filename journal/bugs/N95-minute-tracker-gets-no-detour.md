# N95: a slow or late tracker gets no detour or halt

State: fixed. See [timing between fixes](../pace-between-fixes.md#holding-20-s-under-any-settings).

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** None of 10 stolen trucks with a fix a minute was reported. Our test then showed it within the brief too: with a fix every 30 s, 39 s late.

**Cause.** Evidence needed three fixes in one view, and such a tracker has two at every look. Distance off the streets was measured only on fixes up to the slice's end, of which it has one. The truck was let go after 3 km, so its halt had no company either.

**Fix.** From cluster version 4, the fork stands in for the third fix, and the one leg in view is charted. A first attempt took headings only after three legs as a suspect, which missed 11 of 100 U-turns.

With an interval and a delay of over 95 s together, some phases had no segment at any look, since the latest leg began before the view. A shard holds 20 s more for the second judgement, so routes now place such a *straggler* by that. Groups are unchanged.

**Test.** `a_theft_is_reported_with_any_tracker` and `a_u_turn_is_reported_with_any_tracker`, in `routes/tests/routes/trackers.rs`, each failed on 23 of 100 seeds. After that, their halts were made 10 minutes long, since a fix a minute does not always show 4 minutes of 6. `a_tracker_at_60_s_that_is_45_s_late_is_judged_in_any_phase` was an expected failure. The script gives 10 of 10.

**Cost.** Each pass of looks tries the vehicles without a segment again, and copies the shard's segments if it finds a straggler. That was not measured. After an erasure, routes can be verified from 20 s later.

**What remains.** With `rejudge_slices` 0 a shard does not hold those 20 s, so a tracker at 60 s that is 45 s late gets no alert in two of six phases. The expected failure is `open_n95_*`.
Trackers at up to 30 s are not affected. Holding the 20 s under any settings was not built: the same bound decides what a shard reloads, hands over and may forget, and from where routes can be verified.
