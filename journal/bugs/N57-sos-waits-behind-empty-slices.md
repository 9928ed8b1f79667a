# N57: after a restore or a long stop, an SOS waits behind empty slices

State: fixed

**Found by** an independent tester (a model), on release 0.6.0.

**How it showed.** With 10,000 watched vehicles and a backup one day old, an SOS took 225 s to reach a webhook. With 200 and seven
days, it took 35 s.

**Cause.** By reading, triage skips empty slices only while its machine is idle, which it is not while any watch or guard exists.
It walks about 37 a second with 10,000 watched.

**Fix.** Triage takes the first eleven minutes of a stop, which end its groups and its alerts of alarms. It passes over the rest in one step, and adds that time to what each guard could not have heard.
The ledger of inputs marks those slices `Stopped`, so `verify --triage` takes the same step.
That alone failed the test: a file that had fixes from both sides of the stop hid that the slices between were empty. The evidence now goes by such a file's rows, and not by its span.

**Test.** `a_long_stop_is_passed_over_*`, in `dispatch/src/triage/simulated.rs`. The script that first showed it is in `tests/known-bugs/cluster/fixed`. It now needs `take-over`, without which a restore posts nothing. With that step it fails without the fix. With the fix, 10,000 watched vehicles and 30 days, the SOS took 4.3 s, and 3.8 s after a plain stop.

**Cost.** An alert whose time runs out within the stop ends at the first slice after it.
