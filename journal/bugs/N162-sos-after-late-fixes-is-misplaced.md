# N162: SOS after late fixes is misplaced

State: fixed by [the ledger of alarms](../alarm-ledger.md)

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** An SOS without GPS is told at an older place, or at none, if its truck's latest positions were late.

**Cause.** `locate` in `triage/src/guard/alarms.rs` sees only timely fixes. 0.6.0 searched history while the sender waited, and gave the right place. That search lost alarms (N51), so it stays deleted.

**Fix.** A slice's evidence already went through the late rows for alarms. It now gives each guarded vehicle's latest late position too, and the last before each alarm. Triage remembers the latest while the guard lasts.

**Test.** `a_press_without_gps_is_raised_at_a_place_that_came_late`, in `triage/tests/corpus/alarms.rs`. The script that first showed it fails without the fix, and passes with it.

**Cost.** A hash look-up for each late row, while any vehicle is guarded.

**Earlier fixes.** Late ones from before the guard began, or from before later ones, are looked up: see [N190](N190-late-sos-shown-at-later-place.md). `a_backlog_places_a_press_*` tests it.

**What is left.** An alarm without a position that comes over an hour late is raised with no place, if its truck has reported since. `open_N162_*` shows it. `scan` and `verify` keep only an hour of fixes, and must find the same place as a cluster.
