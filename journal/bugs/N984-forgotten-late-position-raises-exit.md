# N984: a forgotten late position raises a false exit

State: fixed. Found by an independent tester (a model).

**Steps.** Give one node 256 MiB and two 1 GiB, with one shard and `--clock-speed 4`. The small one leads.

1. A truck reports in a yard for a minute, and falls silent.
2. 280,000 other vehicles report about every 70 s, which fills the shard.
3. After five minutes, send a late position of the truck, 20 km away. It is kept.
4. Give the truck a plan that secures the yard. A minute later, stop all the others.
5. After 200 s the truck wakes far away.

**How it shows.** The truck gets `exit`, although it had left before its plan. That befell three of six such runs, and the one run from before [full shards ignored strangers](../testing-the-last-fixes.md).
Three runs with 0, 50 and 200,000 other vehicles were right. All nodes gave the same feed, and a truck without a late position always got its `exit`.

**Cause.** If a checkpoint comes while a silent fleet has both its tracks and its rows, the table of sleepers overflows and forgets the longest asleep. The guard has by then copied the truck's rest.
But it asks for the late position anew in each slice, and now gets none. In the three runs whose logs were searched, the false alert came in just the one that had the warning "lacks the memory", and only the small node had that.
So the alert probably depends on which copy is asked.

**Fix.** A guard keeps its truck's late position until the truck is heard again, which costs a byte for each guard and a fix for a silent one. All copies now [forget the same rows](N1004-copies-forget-different-sleepers.md).
Letting the table forget guarded vehicles last would need the plans in every shard.

**What stays.** If the position is forgotten before any guard has asked for it, the rest goes with it, unless a split has put the two in different shards. Then `exit` is raised, as for a truck that sent no late position.

**Test.** `a_truck_that_left_before_its_plan_stays_free_*` in `triage/tests/guard`. The steps above were not repeated on a cluster.
