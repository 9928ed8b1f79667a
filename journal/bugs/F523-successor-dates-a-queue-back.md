# F523: after a failover, a queue that was alone for 90 s is raised as of its birth

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F523-successor-dates-a-queue-back.py`.

**How it showed.** Trucks queued with cars, and parted 90 s after the cars had left. After one stop of the coordinator, 4 of 60 such queues were sent as gatherings. Without it none was.

**Cause.** A look sees the fixes up to its slice's close, 45 s after its end. A wait is counted in looks, but for a group that had ended it was compared with the last slice in which the members were together. So it was 45 s too short.

**Fix.** Such a group has served its wait only if it was together at the close of the slice that ends it (`read_ends` in `dispatch/src/triage/bygone.rs`).

**Test.** `a_successor_does_not_raise_a_queue_that_parted_before_its_wait_was_over`, in `dispatch/src/triage/tests.rs`.

**Limit.** A queue that did serve its wait during a failover, and had formed by itself, is still dated at its birth.
