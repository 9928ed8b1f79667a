# C30: a convoy that survives a merge has two ages

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** "Together since" and "together for" disagreed, and the replay missed its start.

**Cause.** The first counts from the start of the group. The second and the replay counted from its latest raising.

**Fix.** For a group that was raised anew, the list and webhooks word the reason "in its present form for". Its replay begins
before its start, if that is within 15 minutes of the alert.

**Test.** `a_group_that_is_raised_anew_has_one_age_and_is_replayed_from_its_start`, in `dispatch/src/board/tests/ages.rs`.
It was seen to fail without the fix.

**Not chosen.** Counting the points from the start would give the most to trucks that leave a depot after a night.
