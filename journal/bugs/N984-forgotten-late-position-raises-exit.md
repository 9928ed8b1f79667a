# N984: a forgotten late position raises a false exit

State: open. Found by an independent tester (a model).

**Steps.** Give one node 256 MiB and two 1 GiB, with one shard and `--clock-speed 4`. The small one leads.

1. A truck reports in a yard for a minute, and falls silent.
2. 280,000 other vehicles report about every 70 s, which fills the shard.
3. After five minutes, send a late position of the truck, 20 km away. It is kept.
4. Give the truck a plan that secures the yard. A minute later, stop all the others.
5. After 200 s the truck wakes far away.

**How it shows.** The truck gets `exit`, although it had left before its plan. That befell three of six such runs, and the one run from before [full shards ignored strangers](../testing-the-last-fixes.md).
Three runs with 0, 50 and 200,000 other vehicles were right. All nodes gave the same feed, and a truck without a late position always got its `exit`.

**The likely cause.** If a checkpoint comes while a silent fleet has both its tracks and its rows, the table of sleepers overflows and forgets the longest asleep. The guard has by then copied the truck's rest.
But it asks for the late position anew in each slice, and now gets none. In the three runs whose logs were searched, the false alert came in just the one that had the warning "lacks the memory", and only the small node had that.
So the alert probably depends on which copy is asked.

**To try.** Let a guard remember that its truck has left, along with the rest. Or let the table forget guarded vehicles last.
