# N307: added partitions are not read if the group's leader reads another topic

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Two bridges with different topics shared a group. One topic grew, and half of its fleet was never read.

**Cause.** The leader deals out partitions from `krafka`'s cache, which it renewed only for its own topics.

**Fix.** The cache drops a topic that has not been used for 1.5 s, so the leader asks anew. That alone failed when the topic grew just after a rebalance, so a member now waits 3 s before it joins again. To watch every topic in the cache was ruled out, since it may hold all of a shared Kafka's.

**Test.** `tests/known-bugs/bridge/fixed/N307-*.py`, the tester's script, which failed without the fix.

**Cost.** New partitions are read 3 s later.
