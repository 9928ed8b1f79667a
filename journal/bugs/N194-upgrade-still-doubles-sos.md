# N194: the upgrade doubles an SOS that is sent again

State: open

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** An SOS that 0.6.0 raised is raised again if it is sent again after the upgrade, and it had no GPS, or was dated ahead, or was not its vehicle's latest.

**Cause.** 0.6.0's triage saved only each name's latest time. For the first two kinds that was the time of a borrowed fix, and the row's own is stored nowhere.

**Fix.** None is possible for those two: see [N164](N164-upgrade-doubles-resent-sos.md). The third could be looked up in history, but that does not say whether 0.6.0 raised a row or swallowed it (N53). Those two pasts leave the same saved state: a press that came before a later one was raised, and one that came after it was swallowed.
Only the rows' times of arrival, and the guard's at each, could part them. That was not tried, since a wrong guess hides an SOS, and the fault doubles one only once.

**Test.** `open_N194_*`, in `triage/tests/corpus/alarms.rs`, is an expected failure.

**Cost.** None.
