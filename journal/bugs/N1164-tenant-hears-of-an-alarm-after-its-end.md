# N1164: a tenant's endpoint hears of an alarm after its end

State: fixed

**Found by** an independent tester (a model).

**How it showed.** After an outage of its receiver, a tenant got an alarm's `alert.ranked` after its `guard.ended`.

**Cause.** That one message of an alarm went by the feed's lane, which the alarms' lane overtakes.

**Fix.** A tenant's endpoint gets no `alert.ranked` of an alarm, like the service's own. Its feed still has them.

**Test.** `no_line_of_an_alarm_goes_to_a_webhook_by_the_feed`, in `api/src/feed/shares.rs`.
