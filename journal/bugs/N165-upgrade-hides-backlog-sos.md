# N165: upgrade hides backlog SOS

State: open. No fix has been tried.

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** An SOS in a backlog raises nothing if 0.6.0 raised a later one of that truck.

**Cause, by reading.** `adopt_old_alarms` takes the eight days before the latest alarm for told, as 0.6.0 did (N53).

**Expected failure.** `tests/known-bugs/upgrade/open/N165-upgrade-hides-backlog-sos.py`.
