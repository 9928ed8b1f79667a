# F143: a watched truck that parks is raised as silent, and one that is cut off as it pulls away is not

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/false-silence-after-parking.py`. 0.4.0 has it too.

**How it showed.** Three trucks braked, stood for 10 to 25 s and were switched off. Each raised a silence of the highest priority, "at" 24 to 36 km/h.
A fourth was cut off 15 s after it had set off, at 54 km/h, and raised nothing.

**Cause.** Whether a vehicle was driving went by its mean speed over the last 30 s or more. That span suits a group's speed, where noise matters more than delay.

**Fix.** It goes by the last *leg*: from the last fix back to the latest one that is at least 10 s older (`dispatch/src/triage/silence.rs`). The alert shows that speed too.
Over 10 s, 15 km/h is only 42 m, which 10 m of independent noise gives about once in a hundred stops. So a leg of under 75 m counts only if the old 30 s measure agrees.

**Test.** `the_last_fixes_say_whether_a_vehicle_was_driving`, in the same file.

**Cost.** A parked truck whose very last fix is a spike raises a silence from 75 m on, where it took 125 m. A truck that is jammed after 10 s at a red light raises none, where the old mean might have.

**What was set aside.** A fix's own `speed` would be the best witness, but the shards' memory does not keep it, and some trackers always send 0.

The script missed the fourth truck in its first run after the fix, on cores that a simulation was filling. It then passed seven times of seven. That run's logs were not kept;
the likely cause is that triage had not yet reached the slice, since the script waits by the clock.
