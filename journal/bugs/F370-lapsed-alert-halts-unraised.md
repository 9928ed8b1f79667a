# F370: trucks whose alert has lapsed are taken from their yard, meet and part, and raise nothing

State: fixed

**Found by** an independent tester (a model), who was checking the fixes to dispatch, with the script `F370-lapsed-alert-halts-unraised.py`. It was never released.

**Cause.** An attempt at [F199](F199-light-after-a-depot.md) left such a halt to be judged after the end, and that skips any group that has been an alert.

**Fix.** The attempt was undone.

**Test.** `a_short_halt_of_trucks_whose_alert_has_lapsed_is_raised`, in `dispatch/src/triage/tests.rs`.

**Cost.** F199 is open again.
