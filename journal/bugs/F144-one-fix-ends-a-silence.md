# F144: one fix that gets past a jammer ends a silence for good

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/one-fix-ends-a-silence-for-good.py`. 0.4.0 has it too.

**How it showed.** A stolen truck was raised as silent. Five minutes later one fix arrived, and then no more. The alert ended as "reported again", and no other came.

**Cause.** Any later fix ended a silence, but it takes two to begin one, since the speed is needed. Fixes on both sides of a long gap give no speed.

**Fix.** A silence ends only when the new fixes can tell whether the vehicle drives: they span 10 s, or already show it moving (`dispatch/src/triage/silence.rs`).
So whenever one ends, the next can begin.

**Test.** `a_lone_fix_does_not_end_a_silence`, in the same file.

**Cost.** A tracker that sends only heartbeats from then on keeps its alert open until two come from one place. At first it stayed open for the full six hours, which a second tester pointed out.

**What was set aside.** Ending the alert and raising another, by the distance across the gap. A new coordinator would then need the fix from before the gap,
which can be six hours old, and would have to read that far back for every watched vehicle to find the same alerts.
