# S1: status says "no problems" while slices are unpublished

State: fixed

**Found by** an independent tester (a model), on the operator's tools, under a shortage of CPU. There is no script.

**How it showed.** Plain `convoy status` listed no problem with 15 closed slices unpublished.

**Cause.** Lag was a problem only after an attempt had failed, and a slow one does not fail.

**Fix.** It is a problem when the oldest unpublished slice closed over 10 s ago, which is the promised time.

**Test.** `simulation/returns.rs`: `status_says_when_alerts_are_late`.

**Cost.** None.
