# F364: a balancer with one starting node carries 50 fixes a second

State: fixed

**Found by** an independent tester (a model), who read the fixes to the sender: the script `F364-fifty-fixes-a-second.py`. It was never released.

**How it showed.** One URL led in turn to a node that served and one that had not found its cluster. `send` saved 1,450 of 8,000 fixes in 30 s, and gave up.

**Cause.** After a prompt 503, the fix of [F330](F330-early-503-floods-a-slow-link.md) cut the next request to 50 fixes. So the good node got every small request, and the starting node every large one.

**Fix** (`client/src/send/nodes.rs`). Each time that the cutting ends, it takes one more 503 in a row to begin it again. That soon exceeds a balancer's runs, however many of its nodes are starting.

**Test.** `a_starting_node_behind_a_balancer_does_not_cut_the_batches_of_the_others`, in `client/tests/sending.rs`.

**Cost.** A node that starts for the nth time in a sender's life is sent n whole batches before they are cut.
