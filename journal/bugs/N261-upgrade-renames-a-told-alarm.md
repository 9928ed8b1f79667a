# N261: the upgrade gave another ID to an alarm that had been told

State: fixed

**Found by** reading what triage does across the upgrade. Old and new nodes refuse each other, and published slices are never judged again, so only the slice under way is at risk.

**How it showed.** A truck with an open `sos` alert sends `tow` just before the stop. 0.6.0 tells webhooks of a new alert. The new release joined it to the old one, so the told ID never reached the feed, and never ended.

**Cause.** 0.6.0 gave each new name its own alert.

**Fix.** Triage remembers the last slice that 0.6.0 took, and keeps that rule in the next.

**Test.** `an_alarm_that_release_0_6_0_may_have_told_*`, in `triage/tests/corpus/alarms.rs`. It was seen to fail.

**Cost.** One field in triage's checkpoint.
