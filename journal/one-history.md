# Empty disks, pairs, founding by order, and lost majorities

## The problem

Release 0.5.0 distrusted the common event, a restart, and believed two absences: an empty disk counted as a voter with nothing,
and a second of silence counted as proof that no cluster existed. Real programs lost saved positions both ways
([F8](bugs/F8-former-members-revive.md), [F1](bugs/F1-replaced-seed-founds-again.md), [F7](bugs/F7-seed-on-its-one-copy-disk.md)).
Meanwhile one dead machine and a later restart of another stopped all alerts ([K9](bugs/K9-one-dead-and-one-restarted.md)), and two lost disks
ended a cluster whose third copy was whole.

An exhaustive search of an abstract model (one log, four addresses, up to five entries, no uncommitted tails) gave:

| rules | one old disk | one old and one empty |
|---|---|---|
| 0.5.0 | safe | forks, and loses |
| trust restarts | forks | forks, and loses |
| count an empty disk once all known addresses answer | safe | loses |
| no empty witness, and pairs that any majority may lift | forks | forks, and loses |
| **no empty witness, and pairs that only both members lift** | safe | safe |

## An empty disk never counts

A restarted copy needs a report that covers all it may have promised. The lost disk may have been the only other one to hold an
entry, or to know of newer members. Its successor can say nothing about either, so it is no longer asked.

The price is a wait. If one copy is emptied and another restarts before the log has paired up or replaced it, the operator must give `trust-disk`.
No rule avoids that: the three disks are the same as in F8.

## Pairs

When a leader misses exactly one of three voters, it commits a membership under which every decision needs itself and the other.
Raft sees that as a joint configuration of the three and the two. All its quorums are majorities of the three, so
Raft's own safety is untouched by any change into or out of it. What needs an argument is recovery's use of it.

**The model's single step is wrong once logs have tails.** We found two counter-examples by reasoning, before writing it:

1. A logs `Pair(A, C)` and is cut off before C has it. B wins C's vote, overwrites the entry on A, and commits with A. A's disk goes back. A and C
   now see a pair at the end of the longest log, and go on without B's entries. Asking that both hold the entry does not help, by Raft's figure 8.
2. A membership counts as soon as it is logged. So A logs the lifting and commits it with B alone. A's disk goes back, and C still has the pair.

So a pair has two states, *bound* and *recorded*, and each step is committed before the next: none, bound, recorded, bound, none.
Both states need both members for every decision, and only *recorded* counts in a recovery.

- A recorded entry exists only after a bound one was committed. So every later leader has that in its log, and needs both members.
- An entry without the pair is logged only after a bound entry has been committed in the same leader's term, so both members hold that entry
  durably. It is later than every recorded one that either held before.
- Hence, if at most one of the two disks has gone back, and the longer of their logs ends under a recorded pair, nothing was decided without
  both. The member that has not forgotten knows every vote and entry that matters.

The same shows that a member which has *already* recovered, and whose log ends under a recorded pair, has everything. Its report is as good as
a confirmed leader's, also for the third.

**When to pair.** Until a pair is lifted, the third cannot stand in for a member. If the third's replica has stopped, that costs nothing, since it needs
both others to recover anyway. So the pair forms at once if its machine refuses connections, another disk answers there, or it is recovering. A third
that is only silent may be paused, and could make a majority the moment it wakes, so it gets 10 s. A clean stop needs no step of its own: the refused connection follows at once.

**A member's disk is lost.** Another node answers at its address, and calls that address its own. The others then hold an ordinary election
by a majority of the three, and the winner logs the membership without the pair. Every vote is from a recovered copy, so this is plain Raft. The lost member
can vouch for nobody again, unless its disk comes back, and then that is an old disk.

Our first plan was for the survivor to write that entry into its log by itself, in a far later term. That needs a survey to show that its log is the longest, and the
survey can be overtaken by a replaced machine that still runs. An election has no such gap.

**Other forms.** Shrinking the voters to two, with the third as a learner, needs no new state. But the node would see a move in progress, and bringing the third
back would need the control log, which may be what is down. A new field in the membership would have changed the format of every log and manifest. The pair
is stored as two more sets after the voters.

## A lost majority

`trust-disk` lets a copy drop the voters whose disks are lost, and then stand for election among the rest.

| guard | without it |
|---|---|
| Only a successor at a voter's address shows a loss | A copy that is cut off would lead beside a working majority. |
| Every other voter, holder and successor must answer, with no longer log | A former member would revive, or the shorter of two survivors would win. |
| The order lapses for a log once it has a leader | Months later, two lost disks would cost data with no order. |
| The term jumps by up to 2^24, drawn from the copy's life | A learner may hold other entries under the lost leader's next term. |

A trusted disk used to take no floor at all. Since the order is now needed more often, it takes the floor of whoever does answer. So an old disk that is trusted by mistake
cannot elect a former member beside a copy that has everything.

Naming the lost machines in the order would spare starting empty nodes. But such a machine stays a member, and if it came back with its disk, Raft would take its log and
the survivor's for one.

The last copy may be behind the other logs. A shard that is told to advance over slices whose outcome it lacks used to panic on every copy. It now forgets its
labels and groups, and keeps its fixes. A shard that starts empty is the same case. A control log that is behind its shards is not mended: that needs a backup.

One of 60 seeds then published a change to a group that the feed had never started, and every copy of that log panicked. Our guess is a slice that was published with the shard's fixes, and whose outcome
was worked out again without them. The roster now skips such a change. So it no longer catches a wrong event by itself; the comparison with the reference still does.

## Founding is an order

| option | fault |
|---|---|
| empty seeds listen, then found (0.5.0) | silence is no proof. Claims, rivals and ages, about 200 lines, only limited the damage |
| a flag in the options | it stays there. That is `auto_init`, for tests |
| **`convoy admin init`** | one more step in the runbook |

A node whose only seed is itself still founds, since `convoy node --data data` must just work. So such a node must never be part of anything larger:

- A cluster with one copy admits only the nodes that its options name as seeds. So the fact of its growth lies outside the folder. On an empty disk the node then
  waits for an order, and on an old one it waits for those seeds, which are the very nodes that got the other copies.
- A node that is its own only seed, but has other members, refuses to start. That catches clusters which grew under 0.5.0.

Invitations stay, as one call with no state but the last caller. They no longer guard anything. They let seeds that joined after a backup find its restore.

`convoy up` gives the order as a flag on the command line, never in a node's file, from when it makes `up.toml` until it has first seen the cluster ready.

## Tests

Replication's random tests have uncommitted tails, torn writes, cuts and moves. All seeds are new (from 100,000), and all passed.

| test | seeds | faults | needed an operator |
|---|---|---|---|
| `pairs.rs`, even seeds | 2,000 | one disk goes back to any of its moments; voters are away long enough to pair | never: each healed by itself |
| `pairs.rs`, odd seeds | 2,000 | the same, and any number of emptied disks | 1,012 waited, and none went on from a stale history |
| `random_faults.rs` | 3,000, of four rounds | one old, empty or damaged disk in a round | in 1,487 rounds, all with an emptied disk. `trust-disk` then lost nothing |
| `crowded_faults.rs` | 1,500, of three rounds | the same, with blackouts and three groups | in 280 rounds, likewise |

Those runs came before a trusted disk took a floor. After that change, 1,000 further seeds of each of the first two tests and 300 of the last passed too.

The waits are many because these tests restart nodes every second or two, and nothing replaces an emptied voter until the round ends. A real cluster does so within seconds.

The random tests prove less than their numbers suggest. We broke the code on purpose, and their usual 60 seeds noticed none of this:

| broken | noticed by |
|---|---|
| a pair is recorded in one step | `a_pair_that_was_never_committed_counts_for_nothing` |
| a pair is lifted in one step | `a_pair_is_not_lifted_behind_a_members_back`, and one more story |
| a pair does not restrict decisions | the same two |
| a silent member counts as lost | `the_third_stands_in_for_a_member_only_once_its_disk_is_lost` |

Our first stories missed the first of these too. The two that are named for the counter-examples were written after that.

Two seeds failed at first (101,308, and one of the crowded ones). The test's operator had seen a leader that answers from before the faults kept in office for 300 ms, and gave no order.

On real nodes, F8's scene without a drain saved nothing on the former members. After the heal the cluster waited, since it had an old and an empty disk. With `trust-disk` on
the two that had copies, all four nodes exported all 48 positions.

## Racks

Teams were cut from the sorted machine names, so `rack-a-00` to `rack-a-02` made one. With 18 nodes in three racks, each team now takes one machine from each third of the names, and no
rack has two copies of any of the 40 logs. Later moves may not put a team within one half of the names, and one that is there is parted, a copy at a time. That rule starts at nine machines:
with six it would forbid both natural teams.

Our first version left the seeds as a team, and parted their shards one by one. Twelve machines then had 15 teams in place of 4. Now close seeds are dealt into the teams like the others,
and the control log moves to one of those teams.
