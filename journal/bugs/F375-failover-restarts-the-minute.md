# F375: a change of coordinator loses a short meeting of trucks that were taken from a yard

State: fixed

**Found by** an independent tester (a model), who was checking the fixes to dispatch, with the script `F375-failover-restarts-the-minute.py`.

**How it showed.** Five trucks left each of 24 yards, stood alone for 100 s and parted. The 3 groups that were in their minute alone when the coordinator was stopped were never raised.

**Cause.** A wait was handed over only for a group that had once been excused. One that had split off had not, so the successor began its minute again.

**Fix.** Its wait is handed over too (`Inquest::read_ends`).

**Test.** `a_successor_goes_on_with_the_minute_of_trucks_that_have_left_a_depot`, in `dispatch/src/triage/tests.rs`.

**Cost.** More groups share the 2,000 waits of a handover.
