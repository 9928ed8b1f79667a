# Testing orders, reboots and partial reads

A model that had written none of it tried [one set of orders](one-set-of-orders.md), [reboots](a-reboot-is-no-loss.md) and [partial reads](partial-reads.md) on the real programs of `27a34d82`.
The store was a mock. Each story ran once or twice on an overloaded machine, so only answers were judged. Exports were compared with the acknowledged fixes, and disks were searched for the erased vehicle's ID.

| story | outcome |
|---|---|
| The coordinator is killed 30, 100 and 300 ms into an erasure and a revocation. All nodes are killed after the last answer, and restored with only the store | Every confirmed order held. At 30 ms the erasure failed and was not made, and the revocation was made but its retry got 404. |
| The store hangs, and the restore has the old journals | Both orders held. |
| The store takes 1.3 s a call | The orders were answered after 1 s, before it had them. They held, since the mock finished the puts. The manual now says so. |
| `take-over --without-lease` with a dead store | Erased vehicles and revoked tokens were back until 25 s after the store was, at the latest. Status and the manual said so. The order's answer and its help did not, and now do. |
| A typo in the coordinator's store | [N890](bugs/N890-orders-go-to-a-mistyped-store.md), since fixed. |
| A backup of 0.6.1, then an erasure and a revocation. Restored by the manual's steps, without systemd: with the journals and no store, and with only the store | All 21,000 other fixes were there, and both orders held. The manual lacked that `--accept-loss` is usual with a store. |
| Five nodes, one away: a second disk is lost in the wait; the node flaps; it returns with an empty disk; its maintenance runs out, and it is removed | No fix was lost, and the cluster became whole again. |
| The node is gone for good | Its history had three copies after eight minutes, probably since merges had replaced its files. So the end of the ten minutes was not seen. |
| An erasure while it is away, and a late return | Never served. The files went, unless another node was away: [N892](bugs/N892-late-returner-keeps-erased-fixes.md). |
| An empty disk fetches 26 MiB, on `db858c1e` | It took 27 s with `history_pace` at `1MiB`, and 1 s by default. `1KiB` is refused. |
| Two of six nodes are paused | The map, the search and `nearby` gave the share, as did a tenant's map and search. The export and the command `nearby` failed, as they should. But see [N891](bugs/N891-nearby-waits-for-its-own-vehicle.md). |
| Four shards become seven and then three, on `8f045ca5` | All 1,552 answers had the exact count, and nothing missing. |

**Not reached.** Five copies, a second failure while files are being copied, a pause in the middle of a handover, and the console's pages.
