# N163: replay marks SOS at later place

State: fixed

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** A replay can mark an SOS without GPS on a position from minutes later.

**Cause.** `one_at_a_time` in `node/src/read/tracks.rs` falls back on the window's first fix. 0.6.0 showed no mark.

**Fix.** The fallback is deleted. An alarm with no position before it in the window has no mark.

**Test.** `an_alarm_without_a_position_is_not_marked_on_a_later_fix`, in that file. The script that first showed it fails without the fix, and passes with it.

**Cost.** None.
