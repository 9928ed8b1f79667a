# A copy that moves away and back

## The problem

Two of 10,000 new seeds of the [simulation](simulation.md) ended with a shard that had no leader for good. Neither failed
when it was run again alone, since that build does not replay exactly. Seed 36167 failed in 19 of about 140 runs, and its logs gave this:

| at | what happened |
|---|---|
| 29.5 s | A drain moves a shard's copy off node X. X has a slow disk, and saves each topology before it acts on it. Its old copy runs on. |
| 31.9 s | The topology wants X again. |
| 34.0 s | The leader finds X's old copy running and current, and makes it a voter. The third voter lags, so entries are committed by the leader and X. |
| 34.4 s | X has at last saved the topology of 29.5 s, and **deletes the copy**. |
| 36.9 s | The leader's disk is rolled back. |

So saved fixes were lost with one bad disk. The [recovery rules](restart-recovery.md) saw that X had forgotten a longer log than anyone had,
and stopped the shard rather than go on without them. The flaw is in 0.2.0 too. It needs a fourth node, and a move that is undone within seconds.

## Options

| option | verdict |
|---|---|
| Look at the newest topology again just before deleting | It would have passed this seed. But a node that is cut off from the coordinator can learn the old topology late, and a restart goes back to the one on disk. |
| Never delete a copy that hears from a leader and names itself a voter | A voter that is cut off for a moment would still delete. |
| Stop the copy, ask the coordinator, and then delete it or start it again | Safe, but a node that cannot reach the coordinator keeps a voter stopped. |
| **The leader gives a newcomer no vote until that node has saved, and acted on, the placement that wants it** | Built. A node acts on topologies in order, so no older one is left to act on. It costs one round of calls for each move. |

The leader also waits if a voter has a later placement than its own, since it might then call back a node that is rightly about to delete.
It does not wait for a voter that gives no answer, so [it asks the coordinator too](bugs/K2-move-by-a-stale-placement.md).

## The test, and a status that lied

`moves.rs` drains a node with a slow disk, and calls the drain off. It requires that a copy which status calls current stays so. At first it
failed as often with the cure as without: a copy that missed its own removal called itself current until it was deleted. We took that for a flaw of the
test, and had it look past such copies.

That was wrong. In the next sweep, seed 36230 lost a shard because status showed three current copies, of which one was no voter, while the real third
was dead. The test then wiped a second disk, as an operator who replaces disks in turn would have. Status now counts a copy only if its
leader lists it as a voter. That seed failed 163 times in at most 400 runs before, and in none of 150 after. The story has its first rule back, and
without the cure for the deletion 14 of its 48 seeds fail.

With the cure, seed 36167 passed 80 runs of 80. About 1,900 further seeds passed with every source of faults at its most frantic, on
the shapes with several nodes a machine.

**Seed 34069 never failed again,** in several hundred runs without the cure, so we have only its last status. That shows a move under way and a lost
disk, and fits this cause. We could not prove it.
