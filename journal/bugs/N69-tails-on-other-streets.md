# N69: in towns, cars on other streets are called tails

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 424 trucks had 160 alerts on strangers in 30 minutes, and 14 of 120 that shared one to three turns were raised.

**Cause.** Any moving vehicle within 600 m and behind a turning truck got the turn, whether it took it or not. A slow tracker also showed one corner as two.

**Fix.** That look only makes suspects. Their [ways are compared](../tails-by-their-way.md) with the truck's.

**Test.** `tails_are_told_from_a_towns_other_traffic` and `a_car_that_drives_ahead_is_no_tail`, in `triage/tests/guard/towns.rs`. Both were seen to fail.

**Cost.** One question to the archive in each slice that has suspects. The alert waits until the follower has taken the fifth turn. Honest colleagues that do share five turns are found more often: 8 in 200 truck-days, where it was 4.
