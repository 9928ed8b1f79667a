# N890: orders go to the coordinator's mistyped store

State: fixed. Found by an independent tester (a model).

**Steps.** Back up three nodes that have a store. Restart one with another prefix in `history_store`, and let it become the coordinator. Erase a vehicle and revoke a token.
Both are answered, and status has no problem. Restore on new machines, with the right store and no `journal/`. The token works, and nothing warns of it.

**Cause.** Only the coordinator writes orders to the store, and the right store goes on vouching for every log. A node's URL is checked only when it uploads history.
The next coordinator with the right URL copies what is missing, so the disks must be lost before that.

**A first fix.** With [one set of orders](../one-set-of-orders.md) the vehicle came back too, whoever led its shard. A shard's leader now adds the erasures that its own store lacks, as it did before.

**Fix.** A node names its store when the coordinator reads its `journal/`. Each URL that is not the coordinator's becomes one more place of the set, which is written through a node that has it (`history/other_stores.rs`).
An order's answer waits for those as for the coordinator's own. Status tells if one fails. Where all URLs agree, no further call is made.

The first draft treated such a store like the coordinator's own. Then one node with the URL of a drill's store would have let that drill's takeover and erasures bind the original. So nothing in it is obeyed, and it gets only erasures and revocations.

| option | against it |
|---|---|
| Warn when the URLs differ | It warns in each rolling change of the store, and the orders are still in the wrong place. |
| Each holder of the control log copies its own disk to its own store | The answer would not wait for that, and every cluster would list its store three times. |
| Write only to the URL that the control log has recorded | None is recorded before the first upload. |

**What remains.** A mistyped store gets the orders too, which are hashes. It is not told that it is complete, so a restore with that typo still warns, unless a coordinator has had it.
If all nodes have the typo, or the URLs agree and only the endpoints differ, nothing has changed. A node that changes its store without being seen down is noticed within ten minutes.

**Test.** `a_restore_from_the_store_alone_obeys_the_orders_of_a_coordinator_with_a_mistyped_store`, in the simulation.
