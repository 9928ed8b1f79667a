# N890: orders go to the coordinator's mistyped store

State: open for revocations, and for erasures in shards that the coordinator leads. Found by an independent tester (a model).

**Steps.** Back up three nodes that have a store. Restart one with another prefix in `history_store`, and let it become the coordinator. Erase a vehicle and revoke a token.
Both are answered, and status has no problem. Restore on new machines, with the right store and no `journal/`. The token works, and nothing warns of it.

**Cause.** Only the coordinator writes orders to the store, and the right store goes on vouching for every log. A node's URL is checked only when it uploads history.
The next coordinator with the right URL copies what is missing, so the disks must be lost before that.

**Mended.** With [one set of orders](../one-set-of-orders.md) the vehicle came back too, whoever led its shard. A shard's leader now adds the erasures that its own store lacks, as it did before.

**To try.** Let each holder of the control log look for the revocations in its own store, and warn of those that it lacks. Merely comparing the nodes' URLs would warn in each rolling change of the store.
