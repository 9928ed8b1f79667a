# W6: a slow tracker that freezes is raised only as a `stop`

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** With a fix every 15 s, it took 15 minutes.

**Cause.** Only a halt that no brakes allow counted, and in 15 s any truck can brake. Repeats alone prove nothing, since many trackers repeat a position while parked.

**Fix.** After a minute of repeats, the archive is asked for the fixes before them. The tracker is frozen if it still gives a driving speed, or if its last leg was as fast as the one before, at 50 km/h or more.

**Test.** `a_tracker_that_freezes_at_speed_is_told_from_one_that_repeats_where_it_has_parked`, in `triage/tests/guard`, was seen to fail without that question.

**Cost.** One question to the archive in each slice in which a guarded tracker's repeats reach a minute.

**A failed attempt.** Repeats after full speed counted as frozen if the tracker had wavered when it last stood. That raised honest trucks ([N182](N182-idling-then-parking.md)), and is undone.

**Still open.** A tracker that freezes between two fixes and gives no speed has a short last leg, just as if it had braked. Of trackers at 1 to 30 s, about half are raised then, and the rest as a `stop`.
`open_W6_a_slow_tracker_without_speeds_that_freezes_between_two_fixes_is_raised` shows it. It sends the very fixes of one that has braked and parked, so no fix is possible for it.
