# One set of orders

Erasures and revocations must outlast a restore and a stale copy. [The journal](erasure-outlasts-a-restore.md) keeps them beside each node's data and in the object store.

## The problem

Each log looked after its own journal, with routines that each copied one way: catalog to disk, disks to disk, disk to store, catalog to store, holders' disks to store, and an order to all.
Every restored log also read the disks and the store for itself, in four places. Testers (models) found a missing direction again and again: N373 to N375, N448 to N455, and last
[N454](bugs/N454-revocation-is-answered-before-it-is-journaled.md) and [N488](bugs/N488-take-over-without-a-store-skips-a-late-node.md).

| option | against it |
|---|---|
| Patch those two | It leaves the next missing direction to be found. |
| Keep the set in the control log's state | That state is what goes back. The set must be gathered from the disks after each epoch anyway, and a new stored form would add nothing to that. |
| One file for each order, named by its checksum | A revocation of 1,000 tokens would be one object. But release 0.6.1's journals would need converting, a file can be torn, and a listing would no longer read the journal. |
| **The coordinator gathers the set in each term, and the files stay as they are** | Erasing and restoring need a coordinator, which they did already. A large revocation is still an object for each token. |

## What was built

`history/src/orders.rs` has the set and the rule of what binds whom, with no I/O. `node/src/history/keeper.rs` has the one routine, `sync(place)`.

- Each entry has the count at which it came, and each place the count that it has. So an order sends only itself, and a place that has failed gets all that it has missed.
- A place is read in each term, when its node returns, before a takeover, and every ten minutes. A drill reads the store every 30 s.
- The store's entries of other drills are not taken in, and what vouches for one place is never copied from another. Otherwise a drill's disks would vouch for an original that goes on erasing.
- An answer waits for most holders of the log and of the control log. It waits for the store for as long as that takes an entry each second. A silent store holds up no revocation.
- A disk syncs its folder once for all entries, where it synced each empty file. The store gets 64 at a time.
- A log only asks the coordinator, obeys, and hands in what it obeys under its own timeline's name.

Two things follow. A shard's last copy waits for no dead store while the control log is whole. And `take-over --without-lease` ends the wait of restored shards, as the manual said and 0.6.1 did not do.

**A wrong first try.** The coordinator's word that the store had an erasure let a shard delete objects. But the coordinator's `history_store` may be the mistyped one. The shard now looks for the entries in its own listing.

**Faults that tests found.** A new coordinator called all 72 nodes at once. It now reads the control log's disks first and the rest 16 at a time, unless that log has gone back.
A takeover by release 0.6.0 is on no disk, and the control log's leader wrote it down only at its next tick. It now does so when it takes office.

## The test

The [going-back test](going-back.md#the-test) now also requires what was ordered while the store was up, when all disks are lost. Each run ends with two hasty restores:
one in the instant that 400 tokens are revoked, and one whose journal is only on a node that joins just before the takeover.

| planted fault | seeds of 17 that fail |
|---|---|
| A revocation is answered before the store has it (N454) | 8, all that have a store |
| A takeover without its store reads no disk first (N488) | 8, likewise |
| The store's orders are not taken in | 8, likewise |
| The disks' orders are not taken in | 17 |

## What is left

- [N133](bugs/N133-dead-store-and-split-stop-a-restore.md) and [N254](bugs/N254-trust-disk-with-a-dead-store.md) need an erasure that covers rows by their own time. No way of copying helps while the only copy is silent.
  N254 now needs the control log to have lost its disks too, and the operator can end N133's wait.
- An order that is answered while the store is down, and whose disks are all lost before it is back, is lost.
- The code did not shrink. `node/src/history` has about 100 lines more, and the rules that left it take 200 in `history`. The routines went, but the coordinator needs calls of its own, and a record of what each place has.
