# F290: behind a load balancer, one paused node makes a follower 30 s late

State: fixed

**Found by** an independent tester (a model), on clients: the script `F290-follower-behind-a-balancer.py`. 0.4.0 has it too.

**How it showed.** `alerts --follow` had the one URL of a haproxy, and a node was paused. About half the alerts of the next 36 s came over 10 s late, at worst 29.9 s.

**Cause.** A silent node's request is made again of another URL, and there was none. So the poll ran out its 10 s of waiting and its 20 s for a page.

**Fix.** `insist`, in `client/src/choice.rs`, asks a lone URL again while the first request hangs, and takes the first success. A poll there waits for 2 s at most, and is made again 1, 3, 7 and 15 s after it was due.
Only the start of the answer is raced, so a slow link carries each page once.

**Test.** `a_paused_node_behind_a_balancer_holds_up_no_page`, in `client/tests/choosing.rs`.

**Cost.** A follower with one URL makes a request each 2 s, not each 10 s. The balancer chooses the node, so repeats too can reach the paused one, until the balancer's own check has failed.

**What was ruled out.** Three polls at once, as with three URLs. A node would then serve a third as many such followers.
