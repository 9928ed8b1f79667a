# N366: an SOS that webhooks got missed the feed

State: fixed

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** A truck's `alarm` alert was still open after its watch had ended. Within one slice it was watched, pressed SOS, and was unwatched. Webhooks were told, and the feed never was.

**Cause.** `uphold_alarm` left what was told to the slice if the alert was open already, though the slice need not find that alarm.

**Fix.** It upholds whatever counts more alarms than the open alert.

**Test.** `an_alert_that_was_told_is_raised_and_ends_*`, in `triage/tests/corpus/alarms.rs`. The script that first showed it fails without the fix, and passes with it.

**Cost.** That of [N365](N365-sos-after-a-withdrawn-alarm.md) for `verify`.
