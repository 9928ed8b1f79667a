# N134: after a failover, a node gave 404 for an alarm that the others showed

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** Within one slice came an SOS, the coordinator's death, and another truck's SOS. The nodes answered 404, 200 and 200 for the first.

**Cause.** The new coordinator wrote the record of foreseen alerts with only its own. Webhooks were also told before that record was stored.

**Fix.** It begins from the record, and stores it before it tells webhooks.

**Test.** The end of `an_alarm_that_comes_before_the_last_slice_is_triaged_is_told_once_it_is`, in `dispatch/src/triage/simulated.rs`. It was seen to fail without the fix.

**Cost.** An alarm's message waits for one commit, and a slice's first for one read.
