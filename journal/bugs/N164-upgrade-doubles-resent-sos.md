# N164: upgrade doubles resent SOS

State: open. No fix has been tried.

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** An SOS without GPS that 0.6.0 raised is raised again, if it is sent again after the upgrade.

**Cause, by reading.** 0.6.0 remembered the time of the fix that it borrowed, and the row has its own.

**Expected failure.** `tests/known-bugs/upgrade/open/N164-upgrade-doubles-resent-sos.py`.
