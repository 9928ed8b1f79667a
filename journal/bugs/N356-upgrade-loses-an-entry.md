# N356: the upgrade loses the `entry` of a slow tracker

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Ten of 40 trucks that reported every 25 s crossed a zone during the upgrade, and were never raised.

**Cause.** N311's fix dropped every crossing in a slice that 0.6.0 had taken. But that release raised none with under two fixes inside.

**Fix.** N311's fix is undone, since a missed alert is worse than a doubled one.
[A narrower one](../experiments/crossings-at-the-upgrade.patch) dropped a crossing only if the fixes showed the truck within the zone. The track at hand is too short for that: it either doubled some alerts, or still lost others.

**Test.** `a_narrow_zone_that_is_crossed_at_the_upgrade_is_entered`, in `triage/tests/guard/rough_tracks.rs`, seen to fail.

**Cost.** N311 is open again.
