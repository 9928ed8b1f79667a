# N123: an SOS on a position from just after an erasure is confirmed, and dropped

State: fixed

**Found by** an independent tester (a model), with the script `sos-after-erasure-is-dropped.py`.

**How it showed.** A truck sent a fix 10 s after its erasure, and later repeated it with an SOS. That was answered `saved`, and was neither stored nor raised.

**Cause.** A repeat's alarm is kept as a late fix. Those were refused up to 30 s past an erasure, and the refusal was thrown away.

**Fix.** The margin does not apply to a fix with an alarm, and any refusal of a repeat's alarm is the row's verdict.

**Test.** `an_alarm_on_a_fix_from_just_after_an_erasure_is_kept`, in `node/tests/simulation/compaction/kept.rs`, seen to fail without the fix.

**Cost.** An erased fix is kept again if it has an alarm, was dated after the order by a fast clock, and is repeated minutes later.
That became N137, whose fix narrows this one.
