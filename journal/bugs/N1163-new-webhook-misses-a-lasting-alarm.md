# N1163: a new endpoint misses an alarm whose state has lasted for hours

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A truck reported `powerCut` for 130 minutes. An endpoint that was added then got neither its start nor its end. The same read serves after a restore.

**Cause.** `alarms::open` read two hours of the ledger, but a state that lasts makes no entry.

**Fix.** It also reads the hours in which the vehicles' sheets say that open alerts have their last entries. Those may be in an object store, so the recent alarms are sent first, by a read of their own.

**Test.** `a_new_endpoint_is_told_of_a_state_that_has_lasted_for_hours`, in `dispatch/src/reset_tests.rs`.

**Cost.** A new endpoint reads all sheets once, and the last two hours twice.

**Limits.** A state that has lasted for longer than the retention has no entry left, and is still missed.
