# L5: an alarm was not stored if its vehicle had no recent fix

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** It got `alarm_lost` with no fix in the past week, or with that fix still under way in a bridge.

**Cause.** It needed a position to be stored with.

**Fix.** That of [N51](N51-sos-refused-for-good.md). `send` has no reason to hold an alarm back for earlier fixes, and does not.

**Test.** `each_press_reaches_the_webhook_and_undoes_a_resolve`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix.

**Rows that do not fit their header** were refused as plain `invalid`, and their alarm vanished. A CSV row that is short, long or badly quoted now keeps an alarm with a known name, if its vehicle and then its time are in their columns.
If not, it gets `alarm_lost`, as do broken JSON that names an alarm, and rounded IDs and times. To guess the vehicle would raise another truck's SOS.
The test is `the_alarm_of_a_misshapen_row_*`, in `formats/tests/formats/alarms.rs`. It was not run without the fix.
