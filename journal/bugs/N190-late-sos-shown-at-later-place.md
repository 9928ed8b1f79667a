# N190: a late SOS without GPS is shown at a later place

State: open. It is the rest of [N162](N162-sos-after-late-fixes-is-misplaced.md). 0.6.0 does not have it.

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** An SOS without GPS that came eight minutes late was shown 8 km from where it was pressed, near where the truck was by then. The explanation gives that place's time. The replay marks the right place.

**Cause.** `locate` in `triage/src/guard/alarms.rs` has only recent fixes, and falls back on a later one.

**Fix.** None was tried. The slice's evidence would have to read the archive for such an alarm, within a bound, and `verify` would have to find the same fix.

**Test.** `open_N190_*`, in `triage/tests/corpus/alarms.rs`, is an expected failure.

**Cost.** None.
