# L5: an alarm was not stored if its vehicle had no recent fix

State: fixed, but for rows that cannot be split

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** It got `alarm_lost` with no fix in the past week, or with that fix still under way in a bridge.

**Cause.** It needed a position to be stored with.

**Fix.** That of [N51](N51-sos-refused-for-good.md). `send` has no reason to hold an alarm back for earlier fixes, and does not.

**Test.** `each_press_reaches_the_webhook_and_undoes_a_resolve`, in `cli/tests/processes/alarms.rs`. It was seen to fail without the fix.

**What is left.** A row that cannot be split into its fields has no known vehicle or alarm. It is refused as `invalid`.
