# F372: trucks that halt outside their muted yard and drive back page nobody

State: fixed

**Found by** an independent tester (a model), who was checking the fixes to dispatch, with the script `F372-halt-is-raised-in-the-muted-yard.py`. It was never released.

**Cause.** An attempt at [F199](F199-light-after-a-depot.md) put off the alert, which was then raised inside the yard, as creeping or as a convoy.

**Fix.** The attempt was undone.

**Test.** `trucks_that_halt_outside_their_depot_and_drive_back_are_raised_where_they_halted`, in `dispatch/src/triage/tests.rs`.

**Cost.** F199 is open again.
