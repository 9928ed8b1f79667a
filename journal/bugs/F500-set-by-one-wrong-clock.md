# F500: one fast clock puts off an `admin set`

State: fixed

**Found by** an independent tester (a model), on the core, with the script `F500-set-by-one-wrong-clock.py`.

**How it showed.** All nodes restarted, one with a clock an hour fast, and that one was elected. A `set` got 200 and held from 363 slices ahead. The next `set` dropped it.

**Cause.** [F240](F240-set-under-doubted-clocks.md) made the node that takes the order wait for the time. But the coordinator picks the slice, and has only its own clock until its own heartbeat is answered.

**Fix.** The coordinator waits for the time too (`node/src/cluster/steward.rs`).

**Test.** `a_coordinator_that_has_just_started_does_not_date_a_setting_by_its_own_clock`, in `simulation/orders.rs`, fails without the fix. The script passes.

**Cost.** Such an order waits about one heartbeat.
