# F196: a restart begins the first day again, if no standing place has been learnt

State: fixed

**Found by** an independent tester (a model), on dispatch. 0.4.0 has it too.

**How it showed.** A small fleet ran for a day without a standing group, and the node was restarted. Five vans then reached a field
four minutes apart. The first day's stricter rule took the field for a depot, so no gathering was raised (the tester's script
`dispatch2/restart-begins-the-first-day-again.py`).

**Cause.** The time at which learning began is kept in each of the model's 64 records, and a record was written only once a place in
it had changed. With no record, each new coordinator took its own start for that time.

**Fix.** A coordinator that finds no record saves an empty one after its first round. The record has the released format, so 0.4.0
reads it, and nothing waits for the cluster's version. The cluster's own birth would have needed no record, but a cluster can be older than its model.

**Test.** `dispatch/src/triage/places.rs`: `the_first_day_does_not_begin_again_at_a_restart_though_nothing_was_learnt`.

**Cost.** One small write in a cluster's life. A cluster that comes from 0.4.0 with no place learnt has one last first day. The day
counts from the cluster's first slice whether or not vehicles report, as it always did without a restart.
