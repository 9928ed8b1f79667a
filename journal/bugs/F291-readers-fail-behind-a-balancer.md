# F291: with one URL, a read that hangs once is never asked again

State: fixed

**Found by** an independent tester (a model), on clients: the script `F291-readers-fail-behind-a-balancer.py`.

**How it showed.** Just after a node behind a haproxy was paused, 2 to 4 of 9 runs of `alerts` failed after 20 s. So did an `export`.

**Cause.** A page's one attempt may take 20 s, and an export's 90 s. Both are longer than the 15 s for which a request is retried.

**Fix.** That of [F290](F290-follower-behind-a-balancer.md). An export whose answer has not begun is asked for again after 3 s. Other reads have 5 s for an attempt, and were retried already.

**Tests.** `a_paused_node_behind_a_balancer_holds_up_no_page` and `a_paused_node_behind_a_balancer_holds_up_no_export`, in `client/tests/choosing.rs`.

**Cost.** The paused node may enter its copy of the export in the log when it wakes, as with several URLs.
