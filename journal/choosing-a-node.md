# Choosing a node

The clients had three ways to choose: a race of the first three URLs for the feed, hedging for fixes, and one node at a time for the rest. Each stalled on some paused machine.
They now share `race`, in `client/src/choice.rs`, and differ only in when they call for help.

| request | starts on | one more node after |
|---|---|---|
| a wait for alerts, or `now` | three nodes | it has fewer than three, or all three fail a health check |
| any other page of alerts | one | 300 ms |
| fixes | one | 300 ms in which the node has answered nothing |
| other reads | one | 1 s |
| an export, up to its first batch | one | 3 s |
| orders and route inputs | one that has just answered | never |

**The rescuer is whichever node first answers `/healthz`.** Taking the next URL costs a silence for each paused node, and a machine may hold sixteen. Asking all nodes for the real thing would multiply heavy reads.
A health check is cheap enough to ask of 64 at once. It does not find a node that is cut off from its peers, but such a node loses the race or gives a 503.

**A rescuer's failure does not end a read.** The first node may be slow and right, while the second answers 429. For fixes it does end the race, since the sender has a better next choice, and no work is lost.

**An order is never in two places.** A copy that waits in a paused node's socket runs when the node wakes, perhaps after the operator's next order. So an order goes to a node that has just answered, and moves on only if
no connection was made, or the node itself answered 408, 429 or 503. With no answer, or a proxy's 502 or 504, the command fails and says that the order may have been taken.
After a 503 the first try may still have been logged, as for any client that follows the API's advice. To rule that out, orders would need IDs.
