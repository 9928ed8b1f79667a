# F179: `verify` passes a cluster in which another node serves wrong alerts

State: fixed

**Found by** the developers (models), from reading, and confirmed with a proxy that changes one event.

**How it showed.** With `--url GOOD,LIAR`, `verify` exited with 0.

**Cause.** It read the feed as any client does, from the first node that answers.

**Fix.** It keeps a digest of each slice that it has checked. `cli/src/node_feeds.rs` then reads the same slices from each URL, and a difference fails the check with the node and the slice.
A node that cannot be read, or lags for 3 s, is named in the summary as not compared. That does not fail the check, since a cluster with a dead node can be right.

**Test.** `verify_passes_the_truth_and_names_a_lie` now tells each of its lies through the second URL too.

**Cost.** The feed is read once more for each URL, four at a time, and a dead node takes 3 to 5 s.

**What was ruled out.** Comparing all feeds in step would hold a page for each node. Nodes that no `--url` names are not asked: their own addresses may be out of the operator's reach.
