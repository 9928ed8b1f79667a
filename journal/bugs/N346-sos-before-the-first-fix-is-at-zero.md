# N346: an SOS without GPS is at 0, 0, though a position of 100 s later came with it

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A truck pressed SOS in a garage, and drove out. The alert said that its place was unknown.

**Cause.** N190's fix dropped every position over `gap_ms_max` after the alarm.

**Fix.** One of the next hour counts if no earlier one is found. The alert says of when it is.

**Test.** `a_press_from_before_any_position_is_shown_at_one_that_came_with_it`, in `triage/tests/corpus/alarms.rs`, seen to fail.

**Cost.** None.
