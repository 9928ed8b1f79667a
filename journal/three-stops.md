# Three faults that stopped the work, and lost nothing

Each had been left open since its obvious fix would harm a healthy cluster under load.

## A coordinator behind a wrong MTU ([N463](bugs/N463-coordinator-behind-an-mtu-hole.md))

Its tasks never arrived, and its log's heartbeats did. Small clusters escaped by chance: some large entry blocked the log's connections too, and the others elected a new coordinator.

| option | fault |
|---|---|
| Resign when a slice is overdue | In overload every slice is, and a handover only adds work. Not built. |
| Pad every heartbeat | It costs bandwidth all the time, also at rest. Not built. |
| **Log 16 KiB that change nothing, once a slice is 2 s overdue** | One small entry for each late slice. The waits double, since no checkpoint shortens the log in an outage. |

So the chance event is now made to happen (`node/src/slice/overdue.rs`). With 12 nodes, the script's worst delay was 27.9 s, and would have lasted as long as the fault. It is now 4.0 s, in one run on a busy machine.

## A bridge whose node cannot save ([N344](bugs/N344-bridge-of-a-useless-node-keeps-partitions.md))

It gave way only if it saw another bridge commit. With every busy partition, or with only the alerts, it saw none.

Now it leaves if for 10 s no node of its own is ready, and it has work and gets none done. It returns when a node is ready or a waiting row is stored, or else after 30 s. The watch on the others' offsets is deleted.

Leaving on trial had been rejected, because a long election would make all bridges rejoin. But they already do when no node answers for 10 s, and they return as soon as one is ready.
The proposal was to leave after 30 s. That is most of the 45 s that a position has, so the limit stayed at the 10 s that it was.

**Cost.** A bridge whose node stays useless takes its share for about 10 s in every 40, and delays it by that much. No test covers a bridge that only writes alerts.

## No round trip under 500 ms (H2, a part of [K45](bugs/K45-busy-nodes-suspect-each-other.md))

A reading of a peer's clock that took 500 ms was dropped. If all did, no slice closed. Such a reading is wide, but its early end is still safe for a close.

Keeping every reading would let one paused peer widen the time by seconds, and so let in fixes that are too far ahead. So slow readings count only if the prompt ones give no time.
Whenever the cluster had a time before, it has the same one. With round trips of 520 ms the simulation published no slice in 30 s, and now goes on.

**What is left.** An answer that is over a second on its way back still does not agree with the asker's own clock.
