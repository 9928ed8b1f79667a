# N316: a cut answer ends `convoy nearby`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** It failed, though its second URL was well.

**Cause.** It read the body outside the failover. So did `verify`, for its checkpoints.

**Fix.** `Client::request_bytes` reads inside it.

**Test.** `a_body_that_breaks_off_is_asked_of_the_next_node`, in `client/tests/reading.rs`. The tester's script failed without the fix.

**Cost.** None.
