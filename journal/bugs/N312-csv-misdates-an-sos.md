# N312: an incident's CSV dates an SOS minutes early

State: fixed

**Found by** an independent tester (a model).

**How it showed.** After `tow` at 71 s and `sos` at 271 s, the CSV said that the SOS had been sent at 30 s.

**Cause.** The start took the latest alarm's words. All events had their slice's end, which is up to 55 s before an alarm.

**Fix.** An alarm's events are dated as on its page, and the start takes no later alarm's words. The JSON forms keep the slices' ends, as the interface states.

**Test.** `the_csv_dates_no_alarm_before_it_was_sent`, in `dispatch/src/board/tests/alarms.rs`. The tester's script failed without the fix.

**Cost.** None.
