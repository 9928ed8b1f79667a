# N163: replay marks SOS at later place

State: open. No fix has been tried.

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** A replay can mark an SOS without GPS on a position from minutes later.

**Cause, by reading.** `one_at_a_time` in `node/src/read/tracks.rs` falls back on the window's first fix. 0.6.0 showed no mark.

**Expected failure.** `tests/known-bugs/open/N163-replay-marks-sos-at-later-place.py`.
