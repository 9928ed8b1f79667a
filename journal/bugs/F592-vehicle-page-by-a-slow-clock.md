# F592: a node that has just started with a slow clock gives an old place as a vehicle's last

State: fixed

**Found by** an independent tester (a model), on the core, with the script `F592-vehicle-page-by-a-slow-clock.py`.

**How it showed.** A node restarted with a clock 50 s slow. For a moment, `GET /v1/vehicles/ID` gave an old `last_fix` or none, after 9 of 12 starts.

**Cause.** The search ends just after the node's time, which was its own clock's until it had been told another.

**Fix.** The request first waits for the time (`dispatch/src/vehicles/last_seen.rs`).

**Test.** `a_vehicles_last_fix_is_sought_by_the_clusters_time`, in `api/tests/http/own_clock.rs`, fails without the fix. The script passes.

**Cost.** On a node that has not learnt the time since its start, the request takes up to 3 s longer.

**What remains.** After those 3 s it goes by the node's best guess, so that a cluster whose clocks are doubted can still be read.
