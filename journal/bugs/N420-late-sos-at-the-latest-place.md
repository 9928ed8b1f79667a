# N420: a late SOS without GPS was shown at its truck's latest place

State: fixed, within the hour that triage reads. It came with the fix of [N346](N346-sos-before-the-first-fix-is-at-zero.md).

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** A truck parked, pressed SOS 20 minutes later, and drove off. The SOS came 45 minutes late, and was shown 38 km away, though a position of 100 s after it was stored.

**Cause.** The look-up covers the past hour, and ended at the alarm. It found nothing, and the only later position at hand was the latest.

**Fix.** While no earlier position is known, the look-up goes on past the alarm, and so finds the first after it. The early message to webhooks reads as far.

**Test.** `a_late_press_with_no_earlier_position_in_reach_*`, in `triage/tests/corpus/alarms.rs`, was seen to fail without the fix. The script that first showed it passes with it.

**Cost.** That read is longer, within the same hour.

**What is left** belongs to [N162](N162-sos-after-late-fixes-is-misplaced.md). A position from over an hour before the alarm's arrival is not found, and an alarm that is itself so old may be shown at its truck's last position, if that is of the hour after it.
To read an hour before the alarm, `scan` and `verify` would have to keep two hours of the whole fleet's fixes.
