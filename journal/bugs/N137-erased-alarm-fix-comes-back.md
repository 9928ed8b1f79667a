# N137: an erased fix with an alarm is stored again

State: fixed

**Found by** an independent tester (a model), with the script `erased-alarm-fix-comes-back.py`. It came with the fix of N123, and no release has it.

**How it showed.** A tracker whose clock was 28 s fast saved a fix with an alarm, and its vehicle was erased. Sent again minutes later, the fix was kept with its place. Sent again at once, its alarm was kept without one.

**Cause.** Late fixes are refused up to 30 s past an erasure, and that margin was waived for every fix with an alarm. Also, an erased fix ahead of the clock was taken for one from a wrong clock, whose alarm is rescued.

**Fix.** The margin is waived only for an alarm without a position. For a refused fix with an alarm, the answering node looks whether a fix of that time is stored, as it does for timely ones.
If so, the alarm is kept without a position, and the stored fix gives it its place. An erased fix ahead of the clock is not rescued.

**Tests.** `an_erased_fix_from_a_fast_clock_stays_erased_though_it_has_an_alarm`, in `node/tests/simulation/compaction/kept.rs`, seen to fail without the fix.
A unit test in `api/src/ingest/alarms.rs` covers the rescue. N123's test is unchanged.

**Cost.** One read of a few minutes of an erased vehicle's track, for each request with its late alarms. A fix with an alarm that is dated up to 30 s after the order, and first arrives late, is refused as `erased`, as on 0.6.0.

**Weighed and dropped.** Keeping the alarm of every fix within the margin, without its place: the time of an erased alarm would come back.

**What is left.** An erased alarm that never had a position is kept again, if a fast clock dated it after the order and it is repeated. It cannot be told from a jammed tracker's new one.
