# Five voters and a disk that has gone back

## The problem

Every start is [treated as a rollback](restart-recovery.md). With three voters, a restarted replica hears from everyone who could count its forgotten promises. With five it does not, in two ways.

1. **A forgotten vote.** X votes for E, goes back to an old disk, and recovers from the old leader, which C and D confirm. Then E's request reaches D. E has three votes, and the old leader still has a majority.
   We had reasoned this out, and never seen it. A story with held-back messages now loses five acknowledged commands to it.
2. **A forgotten acknowledgement.** After a power loss, recovery needed every voter. Four of five look enough, since any majority has two of them, and at most one has forgotten. That was our first plan, and it is wrong.
   The fifth may be a live leader that holds X's acknowledgement of an entry. The four report logs without it, three of them elect a leader, and the entry then reaches the fourth. The old leader commits it.

## Options

| option | closes | cost |
|---|---|---|
| Wait longer than any message lives | both | It makes safety rest on time, and a paused process breaks that. |
| Every message lists the lives of all replicas that its sender knows of, and older lives' answers are dropped | both | Lives are random, so they cannot be ordered, and the list must survive the witness's own restart. It touches every append. |
| Every recovery moves all others to a new term | both, if the new term is beyond any open election | Each restart would cost an election in each of the node's logs. |
| **A candidate counts its votes twice** | 1 | One round trip and no fsync, only where it needs more than one vote. |
| **A recovery without one voter first moves the other four to a new term** | 2, given the second count | Only when there is no leader. |

None but the last two was built.

**The second count.** Once a majority has voted, the candidate asks the voters whether they still have that vote, and only those answers count. A voter that forgets after confirming does so after a majority had left the old term.
So no old leader can be confirmed without it, and any four voters know the new term. The same now holds while three voters are changing to three others, which had the gap too.

**The fence.** So four voters know every term that had a leader before X started. X has them enter the next term, and takes its floor from the logs that they report afterwards. An entry that is committed with X's forgotten
word needs one of them, which took it before the fence, and so reported it. X waits two silences first, so that a restart during an ordinary election does not upset that.

With three voters, two are not enough: a majority may have just one of them, the one that has forgotten. That power loss still needs an order, now one for the whole cluster.

## Tests

| test | new seeds | failed |
|---|---|---|
| `five_voters.rs`: an old disk, three-way cuts, and two blackouts from which four return | 4,000 | 0, and none needed an operator |
| `random_faults.rs`: three to five voters, with moves | 2,000 | 0 |
| `pairs.rs` | 1,000 | 0 |

These show that the change costs no liveness, and little else. With both mechanisms taken out, the usual 40 seeds of the first test still passed. Only the two written stories failed.

In the simulation, nine nodes with five copies were up to date about 2 s after eight of them had power again. With three copies it took 1 s from the order.

## Not covered

- Two disks that go back while one voter stays out of reach.
- Five voters form no pairs. With two dead, a third that restarts waits for one of them, or for the order.
