# F258: after an outage of a minute, trucks that never stopped sending are raised as silent

State: fixed

**Found by** an independent tester (a model), who checked the record of requests, with the script `short-outage-raises-silences.py`.

**How it showed.** Two of three machines were down for 60 s. 9 and 13 of 18 trucks, which report every 30 s and 40 s late, were raised.

**Cause.** Only a break of over 75 s gave a grace. But the hole in the saved fixes is longer than the outage, by the tracker's interval and delay.

**Fix.** Any break of over two slices begins a grace, for the vehicles that were last heard before it (`dispatch/src/triage/grace.rs`). It ends when the cluster has listened for `gap_ms_max`.
A vehicle goes by the first break after its last fix, and a break counts as one slice of listening, so rounds that are always slow still raise it. The graces are handed over, so a successor does not begin them again.

**Tests.** `a_time_in_which_the_cluster_took_no_fixes_is_nobodys_silence` and `rounds_that_are_always_slow_still_raise_a_silence`, in `silence.rs`.

**Cost.** After a break of 20 to 75 s, a true silence is raised up to `gap_ms_max` later than before, and not at all if its vehicle is back by then.
