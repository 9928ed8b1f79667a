# N1045: status says `no problems` while triage falls behind

State: fixed. Found by independent testers (models), in each of their stalls.

**Cause.** Status named triage only once it had finished nothing for 20 s. Triage that took 15 s for each slice of 10 s never met that.

**Fix.** Status has `triage_lag_slices`, and the metrics have `convoy_cluster_triage_lag_seconds`. A lag of over one slice is a problem once it has lasted 2.5 s, since a failover publishes several slices at once.

**Test.** `the_status_says_so_for_as_long_as_triage_is_over_a_slice_behind` in `api/tests/http/triage.rs`.
