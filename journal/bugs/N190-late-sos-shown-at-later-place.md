# N190: a late SOS without GPS is shown at a later place

State: fixed. It was the rest of [N162](N162-sos-after-late-fixes-is-misplaced.md). 0.6.0 does not have it.

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** An SOS without GPS that came eight minutes late was shown 8 km from where it was pressed, near where the truck was by then. The explanation gives that place's time. The replay marks the right place.

**Cause.** `locate` in `triage/src/guard/alarms.rs` had only recent fixes, and fell back on a later one.

**Fix.** If the guard may lack the position before an alarm, its slice asks for the timely and late fixes of the past hour. Webhooks' early messages read them too.
A position from over `gap_ms_max` after the alarm is never used. The sender still waits for no read.

**Test.** `a_late_press_without_gps_is_not_shown_at_a_later_place`, in `triage/tests/corpus/alarms.rs`, was the expected failure. `a_late_alarm_without_a_position_*`, in `dispatch/src/triage/simulated.rs`, runs it on a cluster.

**Cost.** One more read in such a slice. If that takes over 5 s, as with a dead store and a `history_local` under an hour, the alert goes without the place, and `verify --triage` then differs.
