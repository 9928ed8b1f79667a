# N52: an SOS that followed another alarm within a slice reached no webhook

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** `door`, and `sos` 3 s later, gave one message, which named only the door.

**Cause.** A vehicle was told of once in a slice. The slice then raised both under the same ID, which the webhook took as told.

**Fix.** An alert counts its alarms ([C10](C10-sos-after-resolve.md)), and is told again whenever the count grows. The count is part of the `webhook-id`. More rows never give a smaller count, so what is foreseen agrees with the close.

**Test.** `each_press_reaches_the_webhook_and_undoes_a_resolve`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix.

Raising the second alarm in the next slice would have needed no count, but would have held an SOS for up to a slice.
