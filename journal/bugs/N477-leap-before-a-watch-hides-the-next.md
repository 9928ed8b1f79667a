# N477: a leap just before a watch hides one within it

State: fixed

**Found by** an independent tester (a model). It came with the fix of N403.

**How it showed.** A tracker jumped 30 km, was watched 30 s later, and then jumped back. Nothing was raised.

**Cause.** The first leap was not told, since it was off watch. But it was remembered, so the second was only a return.

**Fix.** A leap that is not told is forgotten.

**Test.** `a_leap_before_a_watch_hides_none_within_it`, seen to fail.

**Cost.** None.
