# F95: `convoy alerts` ends early, with status 0, on a node that is just back from a pause

State: fixed

**Found by** an independent tester (a model), on answers, with the script `answers/alerts-ends-early-on-lagging-node.py`.

**How it showed.** It printed 13 of the 18 events that another node had already served.

**Cause.** Its goal was the `published` of its first page, which is only what that node's copy knows. `after=now` had the same source.

**Fix.** `after=now` asks the control log's leader, which checks that it still leads. The command gets its goal in that way, and reads until it is there, from whichever node.

**Test.** `a_node_that_lags_does_not_end_the_feed_early`, in `cli/tests/alerts.rs`, covers the command. The node's half has only the script.

**Cost.** `after=now` takes a round among the control log's copies, and gets a 503 during an election. A node of 0.4.0 still answers it from its own copy.
