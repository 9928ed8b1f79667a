# F143: a watched truck that parks is raised as silent, and one that is cut off as it pulls away is not

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/false-silence-after-parking.py`. 0.4.0 has it too.

**How it showed.** Three trucks braked, stood for 10 to 25 s and were switched off. Each raised a silence of the highest priority, "at" 24 to 36 km/h.
A fourth was cut off 15 s after it had set off, at 54 km/h, and raised nothing.

**Cause.** Whether a vehicle was driving went by its mean speed over the last 30 s or more. That span suits a group's speed, where noise matters more than delay.

**Fix.** It goes by the last *leg*: from the last fix back to the latest one that is at least 10 s older (`dispatch/src/triage/last_leg.rs`). The alert shows that speed too.
Over 10 s, 15 km/h is only 42 m, which 10 m of independent noise gives about once in a hundred stops. So other fixes must bear the leg out: [F217](F217-one-bad-fix-decides-a-silence.md) has the rule, and the first one that failed.

**Test.** `a_stop_or_a_start_shows_at_once`, in the same file.

**Cost.** A truck that is jammed after 10 s at a red light raises none, where the old mean might have.

**What was set aside.** A fix's own `speed` would be the best witness, but the shards' memory does not keep it, and some trackers always send 0.

The script missed the fourth truck in its first run after the fix, on cores that a simulation was filling. It then passed seven times of seven. That run's logs were not kept;
the likely cause is that triage had not yet reached the slice, since the script waits by the clock.
