# F265: an alert that is raised after its group's end makes no sound

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F265-late-alert-makes-no-sound.mjs`. It was never released.

**How it showed.** New went from 0 to 25 without a chime, if any other alert had come since those groups' births.

**Cause.** A console chimes when the latest slice in which an alert surfaced grows. Such an alert counted as surfaced at its birth.

**Fix.** It surfaces in the slice in which it is judged (`Incident::assess`).

**Test.** `a_meeting_that_comes_and_goes_without_a_coordinator_is_raised_but_no_depot_or_jam`, in `dispatch/src/triage/tests.rs`.

**Cost.** None.
