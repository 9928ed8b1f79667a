# N262: the upgrade lost a slow tracker's leap

State: fixed

**Found by** upgrading three nodes from 0.6.0 while 288 trucks broke rules at staggered times.

**How it showed.** Three trucks that leapt in the first new slice raised nothing. Their return was raised in its place, and did not end.

**Cause.** A converted guard had no past, so the leap passed for a wild first fix.

**Fix.** One that 0.6.0 had heard has a past.

**Test.** `a_slow_trackers_leap_in_the_first_slice_after_the_upgrade_is_raised`, in `triage/tests/corpus/alarms.rs`. It was seen to fail.

**Cost.** None.
