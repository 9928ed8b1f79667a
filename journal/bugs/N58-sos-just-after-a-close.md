# N58: an SOS just after a close took ten seconds

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** With 500,000 vehicles, 6 and 8 of 25 alarms took over 10 s. All were sent within 0.1 s after a close.

**Cause.** Triage was still waiting for the slice that had closed. It looked for the alarm in that one, and then forgot it.

**Fix.** It keeps each vehicle that has rung until the slice in which its alarm counts, and asks again as soon as it waits for that one.

**Test.** `an_alarm_that_comes_before_the_last_slice_is_triaged_is_told_once_it_is`, in `dispatch/src/triage/simulated.rs`. It was seen to fail without the fix.

**What is left.** Such an alarm waits until the slice before is triaged.
