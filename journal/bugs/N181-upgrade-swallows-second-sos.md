# N181: the upgrade swallowed a second SOS

State: fixed. It came with the fix of [N164](N164-upgrade-doubles-resent-sos.md), and no release has it.

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** 0.6.0 had raised an SOS with a position. After the upgrade, a new one without GPS, from the same backlog, raised nothing.

**Cause.** The first row without a position that was dated between the told alarm and its arrival was taken for that alarm.

**Fix.** That guess is deleted, so N164 is open again. An SOS that is told twice is better than a lost one.

**Test.** `a_press_without_gps_just_after_*`, in `triage/tests/corpus/alarms.rs`. It was seen to fail without the fix.

**Cost.** N164.
