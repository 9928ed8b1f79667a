# N162: SOS after late fixes is misplaced

State: open. No fix has been tried.

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** An SOS without GPS is told at an older place, or at none, if its truck's latest positions were late.

**Cause, by reading.** `locate` in `triage/src/guard/alarms.rs` sees only timely fixes. 0.6.0 searched history while the sender waited, and gave the right place. That search lost alarms (N51), so it stays deleted.

**Expected failure.** `tests/known-bugs/open/N162-sos-after-late-fixes-is-misplaced.py`.
