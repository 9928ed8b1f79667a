# N740: a new coordinator's status calls every node down

State: fixed. Release 0.6.1 has the same code.

**Found by** CI, where the script of N374 failed once. Its status listed all three nodes as down, the one that answered too, and lacked the warning that the script looks for.

**Cause.** Status is put together from heartbeats, and a coordinator begins with none. For a round of heartbeats after each change of coordinator, it said that every node was down and that no log had a leader, and it left out all of their warnings.
A misplaced lead returns to its preferred node after 10 s, which is just when that script asks. A backup could be refused for the same reason.

| option | verdict |
|---|---|
| Ask again in the script | No. Monitors and consoles get the same false answer. |
| Refuse status for the first 1.4 s of each term | Each failover would blank the console for that long. |
| **Wait until each member has reported or is known to be down,** and at most for the age at which a heartbeat is stale | Kept. After a handover that is one round of 200 ms. |

**Test.** `a_new_coordinator_calls_no_living_node_down`, seen to fail on all four seeds.
