# N311: the upgrade raised a second `entry`

State: open. Its fix caused [N356](N356-upgrade-loses-an-entry.md), and was undone.

**Found by** an independent tester (a model), with a script on the real program.

**How it showed.** Of 120 trucks that drove through a zone during the upgrade, 25 were raised again as they drove away.

**Cause.** 0.6.0 saved nothing of a zone that had been left, and the new rule found the crossing in fixes that it had judged.

**The fix that was undone.** No crossing counted that lay in a slice which 0.6.0 took.

**Test.** `open_n311_*`, in `triage/tests/guard`. It was seen to fail.

**Cost.** That of [N261](N261-upgrade-renames-a-told-alarm.md).
