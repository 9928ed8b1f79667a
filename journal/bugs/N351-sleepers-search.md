# N351: the search for a sleeping truck misses four exits, and raises a false one

State: fixed; see [sleepers](../sleepers.md). The rest describes release 0.6.1.

Only the false `exit` is open.

**Found by** an independent tester (a model).

**How it showed.** Trucks slept in a yard for three hours, got a plan that secured it, and woke outside. No `exit` came for one that was watched first, one whose plan first named another yard,
one that had sent a lone fix meanwhile, and one that had been erased before it came there. One did come for a truck whose late fixes showed that it had left before its plan.

**Cause.** The search was dropped while no plan secured the truck, it stopped at a single fix, and it kept only its conclusion, not the fixes. It reads no late fixes.

**Fix.** The search waits for a plan, and goes on until it has two fixes. The guard keeps them until the truck is heard, and shows them to each plan. An erasure removes only those that it covers.

**Test.** `a_sleeper_may_not_leave_whatever_guarded_it_before`, `a_lone_fix_does_not_end_the_search_*` and `a_sleepers_yard_is_forgotten_only_*`. The expected failure is `open_N351_*`.

**Cost.** Up to two minutes of fixes in a sleeper's row.

**Tried for the false `exit`.** [A patch](../experiments/N351-late-fixes-in-the-search.patch) let the last late fix overrule the timely ones. Its test still failed: `scan` and `verify` forget late fixes after about an hour, so they would differ from a cluster.
That can be mended, but late fixes are filed by when they were received, so each hour's question would read up to four days of late files, and one read of over 5 s ends all searches. That was not measured.
It would also be an exception to the promise that no event uses a late position. Left to try: one question for late fixes alone, after a truck has been found.
