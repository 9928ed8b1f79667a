# F522: a new coordinator raises a queue that crept long ago

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F522-successor-raises-a-queue-that-crept.py`. It was a regression from the fix of [F441](F441-successor-takes-a-halt-for-a-depot.md), and was never released.

**How it showed.** Trucks and cars had crept 450 m together. Five minutes later the cars drove on, and 40 s after that the trucks parted. After one stop of the coordinator, 3 of 60 such queues were sent as gatherings.

**Cause.** A successor put a group in company at its birthplace. So the old move looked new, and cut the group's wait from three minutes to one.

**Fix.** Where a group has moved to is handed over for those in company too (`take_stock` in `dispatch/src/triage/standing.rs`).

**Test.** `a_successor_does_not_take_a_queue_that_crept_long_ago_for_one_that_has_driven_off`, in `dispatch/src/triage/tests.rs`.

**Cost.** A handover has up to 2,000 more entries. Past that, the oldest groups that have moved are put at their birthplaces.
