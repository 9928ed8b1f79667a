# F110: an erasure raises a false silence

State: fixed

**Found by** an independent tester (a model), on tools, with the script `tools/erase_raises_false_silence.py`.

**How it showed.** A watched truck went on reporting after `admin erase`, and was alerted as silent.

**Cause.** While an erasure was pending, the shard hid all of that vehicle's track in memory, since it does not have the times at which the fixes were received.

**Fix.** It shows the fixes whose time is `ahead_ms_max` or more after the erasure, which cannot have been received before it.

**Test.** `an_erasure_hides_only_the_fixes_that_may_have_come_before_it`, in `node/src/read/tracks.rs`.

**Cost.** The fixes of the first `ahead_ms_max` after an erasure are still missing from live tracks. A `gap_ms_max` that is far below that could still give a silence.
