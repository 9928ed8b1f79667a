# `trust-disk --all` succeeds although no node has obeyed

State: fixed

**Found by** an independent tester (a model), as a lead.

**How it showed.** The command printed that the nodes now vote, and exited with 0, when every node had ignored the order or not got it.

**Cause.** A node's reply did not say whether it had obeyed, and silence was no error.

**Fix.** The reply says so. The order waits up to 10 s for the first node that obeys. Otherwise it is refused, with the names of the silent nodes, and is passed on no further.

**Test.** `an_order_to_trust_all_disks_fails_if_nobody_obeys_it`, in `node/tests/simulation/lost_logs.rs`. It was seen to fail without the fix.

**Cost.** The order fails on a cluster that does not need it, as when it is given twice.
