# F124: `trust-clock` fails midway through the upgrade

State: fixed

**Found by** an independent tester (a model), on the storage fixes: the tester's script `storage-fixes/trust_clock_fails_midway.py`. The fixes of F15 and F112 brought it, and no release has it.

**How it showed.** With an upgraded coordinator and two nodes of 0.4.0, the order got 503 although the clocks were followed.

**Cause.** The order waited until a majority's notes of the time were within 30 s. Release 0.4.0 renews its note only when that is
an hour off.

**Fix.** Before cluster version 2, the order waits until a majority follow the trusted time, which 0.4.0 reports too. Skipping the
wait would have been simpler, but the order would again be lost with the coordinator.

**Test.** `cluster/holdover.rs`: `a_stale_note_holds_up_a_trusted_time_only_in_an_upgraded_cluster`. It checks the rule alone, since
the simulation cannot run 0.4.0. The tester's script runs the real mix.

**Cost.** Until the last node is upgraded, a power cut just after the answer may still lose the order, as in 0.4.0.
