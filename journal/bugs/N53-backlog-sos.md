# N53: an SOS in a backlog raised nothing after a later one

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** It was kept and exported. No alert was open, and none was raised.

**Cause.** Triage remembered only each alarm's latest time, and took any earlier one for a repeat.

**Fix.** It remembers the times of a vehicle's alarms for eight days, which is longer than a row can be sent again. Beyond 256 of one name, the two nearest become one span. So memory is bounded, and no repeat is raised.

**Test.** `a_press_in_a_backlog_is_raised_after_a_later_one`, in `triage/tests/corpus/alarms.rs`. It was seen to fail without the fix.

**Cost.** Beyond those 256, a press whose time lies between the two nearest that were told is taken as told.
