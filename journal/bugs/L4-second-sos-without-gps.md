# L4: a second SOS without GPS was neither stored nor raised

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** It was answered "stored". The export had one row, and there was one alert.

**Cause.** Both alarms took the time and place of the same last fix, so the second was a repeat.

**Fix.** That of [N51](N51-sos-refused-for-good.md): an alarm keeps its own time.

**Test.** `a_press_without_gps_is_raised_at_the_last_place_or_at_none`, in `triage/tests/corpus/alarms.rs`. It was seen to fail without the fix. `each_press_reaches_the_webhook_and_undoes_a_resolve` counts the stored rows.

**The same mistake elsewhere.** Traccar gives a message without a fix the last one's `fixTime` (its `OutdatedHandler`), so every press that it forwarded had one time too.
Such an alarm takes `deviceTime`: `an_alarm_on_a_position_that_traccar_has_copied_keeps_its_own_time`. A tracker that sends two presses with one time, and no other, still cannot be told from one that repeats a row.
