# N347: a clock that stands still ahead hides a second SOS

State: open

**Found by** an independent tester (a model).

**How it showed.** With a clock that stood an hour ahead, an identical press 700 s later raised nothing.

**Cause.** A time that is ahead by under seven days is taken for that of a running clock in a wrong zone.

**Fix.** None has been tried. Such a tracker's other positions are refused, so triage cannot see whether its clock runs. `a_press_of_a_clock_that_is_ahead_is_raised_once_at_its_own_place` demands the opposite for a resend with these bytes.

**Test.** `open_n347_*`, in `triage/tests/corpus/alarms.rs`.
