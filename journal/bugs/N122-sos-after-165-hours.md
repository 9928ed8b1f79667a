# N122: an SOS without GPS was lost if the last position was 165 to 168 hours old

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** It got `alarm_lost` at 166 hours, and was stored at 164.

**Cause.** The search went back in steps of four hours, and the last ended at 165.

**Fix.** The search is deleted ([N51](N51-sos-refused-for-good.md)).

**Test.** `each_press_reaches_the_webhook_and_undoes_a_resolve`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix. Its truck has no position of any age.
