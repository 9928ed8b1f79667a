# N164: upgrade doubles resent SOS

State: no fix possible

**Found by** an independent tester (a model), on the fix that gave alarms an identity.

**How it shows.** An SOS without GPS that 0.6.0 raised is raised again, if it is sent again after the upgrade.

**Cause.** 0.6.0 remembered the time of the fix that it borrowed, and the row has its own.

**Tried.** The first row without a position that was dated between the borrowed fix and its arrival was taken for the told one. That swallowed new presses ([N181](N181-upgrade-swallows-second-sos.md)), and is undone.

**Why no fix is possible.** 0.6.0 stored the same row and the same state for a press without GPS at 102 s as for one on the fix of 100 s. After the upgrade, a row of 102 s is a repeat in the first case and a new press in the second. It is raised, so that none is lost.

**Test.** `open_N164_*`, in `triage/tests/corpus/alarms.rs`, is an expected failure.
