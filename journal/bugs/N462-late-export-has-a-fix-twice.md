# N462: one `export --late` has a fix twice if retention moves on while it opens

State: fixed, as far as the input allows: see [readers and tokens](../readers-and-tokens.md). What follows is from before that.

**Found by** an independent tester (a model). Its script did not show it on release 0.6.0.

**How it showed.** Fixes had been sent again as late ones. About one export in a hundred, beside a paused node, had nine or ten of the oldest twice.

**Cause.** The timely and the late stream each ask what is retained. The late one asked second, and so no longer struck repeats of a file that the timely one still gave.

**Fix.** The late stream is opened first.

**Test.** `a_fix_that_expires_while_an_export_opens_is_not_there_twice`, in `api/tests/http/reading.rs`, seen to fail.

**Cost.** None.

**What is left.** If only the timely stream's request for the status times out, it also gives files that have expired and are not yet deleted, and their repeats are there too.
A second tester showed that by pausing the coordinator: `tests/known-bugs/stress/fixed/N462-*.py`, which can miss the moment. Both streams need one start, which changes the service's interface.
