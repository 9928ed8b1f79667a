# N367: a plan's own alarms counted for a minute after its end

State: fixed

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** A plan with the alarm `door` ended at the delivery. A `door` that was dated and received 41 s later paged the dispatcher. Release 0.6.0 does the same.

**Cause.** A plan was heeded for as long as its fixes were judged, and that is a minute behind the arrival of alarms.

**Fix.** Such an alarm counts only if its time or its arrival is before the plan's end (`planned_after` in `triage/src/guard/alarms.rs`).

**Test.** `a_plans_own_alarm_counts_if_*`, in `triage/tests/corpus/alarms.rs`. The script that first showed it fails without the fix, and passes with it.

**Cost.** None. As after a plan's deletion, one that arrives by the first close after the end still counts.
