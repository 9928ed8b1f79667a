# N164: upgrade doubles resent SOS

State: fixed for an alert that is open at the upgrade; no fix possible for the rest

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** An SOS without GPS that 0.6.0 raised is raised again, if it is sent again after the upgrade.

**Cause.** 0.6.0 remembered the time of the fix that it borrowed, and the row has its own.

**Fix.** The row's own time lies between that of the borrowed fix and its arrival, which 0.6.0 saved for an open alert. The first row without a position in that span is taken for the one that was told.

**Test.** `a_press_that_release_0_6_0_has_told_by_a_borrowed_fix_stays_told`, in `triage/tests/corpus/alarms.rs`. The script that first showed it fails without the fix, and passes with it.

**Cost.** 0.6.0 stored the row's own time nowhere. So one unseen press in that span can be taken for the told one. Once the alert has ended the span is unknown too, and a row that is sent again is raised again.
