# N981 and N982: a follower's dead store holds up orders and backups

State: both fixed. Found by an independent tester (a model). They came with the fix of [N890](N890-orders-go-to-a-mistyped-store.md), and no release has them.

**Steps.** Of three nodes with a store, restart a follower with another `history_store`, which takes requests and never answers. Give two orders a second. Then back up.

| 70 orders of each kind, one run | before N890's fix | with it | now |
|---|---|---|---|
| revocations that got 503 (N981) | 0 | 65 | 0 |
| erasures that timed out (N981) | 0 | 42 | 0 |
| the slowest answer | 0.8 s | 15.4 s | 1.1 s |
| the backup (N982) | made | refused | made |

A lone order took 1 s, as it should. The one token that was tried during the stream had been revoked all the same. A store that gave 503 or refused connections held up only the backup.

**Causes.** An order waited for all stores for as long as any took more, and the sound store kept taking the later orders. And the other store's failure counted as a problem of the coordinator, and a node with a problem makes no backup.

**Fix.** An order waits for each store for as long as that one takes more. The failure is a warning.

**Test.** [The script](../../tests/known-bugs/cluster/fixed/N981-followers-store-holds-up-orders.py), which was seen to fail first.
