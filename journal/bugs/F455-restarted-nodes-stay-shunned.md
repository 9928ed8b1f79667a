# F455: over a distant HTTPS link, a sender never returns to a node that has restarted

State: fixed

**Found by** an independent tester (a model), on clients: the script `F455-restarted-nodes-stay-shunned.py`.

**How it showed.** The round trip was 160 ms. Two nodes were restarted in turn, and later the third was paused. A request waited out its 10 s there, and 20 of 60 fixes were `late`.

**Cause.** The health check had 300 ms, which a new connection's three round trips exceed. It was dropped, so it left no connection for the next.

**Fix.** `client/src/send/nodes.rs`. It has the 2 s of every other health check.

**Test.** `a_node_that_is_slow_to_connect_to_is_used_again_after_a_failure`, in `client/tests/choosing.rs`.

**Cost.** Up to eight checks may wait for a paused node at once, and a node that answers one within 2 s gets fixes again.
