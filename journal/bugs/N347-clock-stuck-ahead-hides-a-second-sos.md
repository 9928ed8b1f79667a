# N347: a clock that stands still ahead hides a second SOS

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With a clock that stood an hour ahead, an identical press 700 s later raised nothing. And a `jamming` alert from such a clock ended after ten minutes, while the row was still sent.

**Cause.** A time that is ahead by under seven days was taken for that of a running clock in a wrong zone. Only a credible time could be a `Halt`, the time at which a clock may have stopped.

**Fix** (`triage/src/guard/alarms.rs`). A time that is ahead is a `Halt` too. Its row counts again from two minutes after it first came, until the vehicle sends a later time, and also once the true time has caught up with it.
A vehicle has several, or else one slip into the future would hide a clock that sticks at an earlier time. A list of at most one is stored as the former `Option` was.

**Test.** `each_alarm_of_a_clock_that_stands_ahead_*`, `a_state_of_a_clock_that_stands_ahead_*` and `a_time_that_is_ahead_neither_*`, in `triage/tests/corpus/alarms.rs`, were seen to fail without the fix.
`a_second_press_of_a_clock_that_stands_ahead_*`, in `cli/tests/processes/alarms.rs`, runs it on the real program.

**Cost.** The latest alarm of a running clock that is ahead is raised twice if it is sent again after over two minutes. That tracker's other positions are refused, so it is the same input as a second press.
`a_press_of_a_clock_that_is_ahead_is_raised_once_*` demanded the opposite, and now sends its repeats within the two minutes.

**Ruled out.** Taking a timely position for proof that the clock was mended. Traccar dates a position by GPS, and an alarm by the device's clock.
