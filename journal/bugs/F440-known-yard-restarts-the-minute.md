# F440: a change of coordinator loses a short meeting of trucks that were taken from a usual place

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F440-known-yard-restarts-the-minute.py`.

**How it showed.** The story of F375, with yards that convoy had learned. Of 24 groups that stood alone for 100 s, 3 were never raised after one stop of the coordinator.

**Cause.** A successor was handed a group's wait, but not its place. It put the group at its last event, in the yard, and excused it. That overwrote the wait.

**Fix.** A wait is handed over with where the group has moved to (`Waits` in `dispatch/src/triage/standing.rs`). The new field is the last of its record, so an older record is still read.

**Test.** `a_successor_goes_on_with_the_minute_of_trucks_that_have_left_a_usual_place`, in `dispatch/src/triage/tests.rs`. Without the fix the alert comes up to 7 slices late.

**Cost.** A handover has up to 2,000 more entries.

**Limit.** A minute alone starts when a coordinator sees that the group has moved. So it starts later if there is none just then.
