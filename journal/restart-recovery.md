# Recovery after a restart

A replaced disk [no longer counts](one-history.md), and two survivors can now vouch for each other.

## The problem

Raft assumes that a disk remembers. In the prototype, C was down while A and B acknowledged 100
writes; A died; B came back empty; and B and C elected a leader that had none of them. A new ID for
an empty disk fixes that. It does nothing for a disk restored from an old copy, which has a valid ID
and valid checksums, and looks like any restart.

## The decision

Every start is treated as a rollback. A replica refuses votes and entries until it has heard from a
leader that a majority has just confirmed without it, or from every voter. It then adopts the
greatest vote reported, and backs no log shorter than the longest reported, its own included.

When the rest of the group is healthy, this costs two round trips. The price is that one dead node
plus one restarted node stops the group until the dead one returns, or an operator trusts the disk.

| case | what happens |
|---|---|
| Another node answers at a voter's address | It counts as a voter with nothing, so a replaced disk blocks nobody. A majority must still be the original disks, the address must be its own, and the holders that it names must answer too. |
| The disk is from before a change of members | The survey follows the membership in the longest log reported, and also asks whoever has called. |
| A voter has discarded the group | It remembers how far its log went, and counts only if someone reports a log that long. |
| Founding is repeated | Founders write the same first entry and then recover like anyone else. We do not call the library's `initialize`, which starts an election at once. |
| A follower's log went backwards | The leader is allowed to start over with it. The follower's floor covers the time until it is full again. |
| The longest log is lost before others have it | Reports cover only what is synced, and a replica with no leader surveys again, which is as safe as restarting. |
| The only voter restarts | It first hears every seed and member, in case [the group has grown](bugs/F7-seed-on-its-one-copy-disk.md) since the copy was made. |

## Two deadlocks that random faults found

At first a discarded group was a flag, cleared once the node had caught up again, and a flagged
answer never counted. All the written stories passed. One of 1,000 random seeds did not: a voter
reported the flag while its two peers, both restarted, waited for its answer for ever. That happens
when a node is removed, added again, and rolled back to the time between. The flag was the wrong
fact. What matters is whether the node has forgotten something that nobody else reports, and the
discarded log's last entry says that exactly. It also never needs clearing.

The second showed once in the next 2,400 seeds. A recovered replica refused a vote in a spent term
with a bare error. A candidate with the longest log and an older term therefore never learnt that
term, and asked for it for ever, while nobody else could win. The refusal is now an ordinary "no"
that names the term. Each deadlock has a story of its own in the tests. Neither lost data.
After both fixes, 6,500 seeds passed.

## A third: a floor that no voter can reach

A leader writes while its followers do, so after a blackout a learner may hold an entry that no voter
has. It calls the voters with its own survey, so they asked it too, and took its log for their floor.
It cannot stand, and they would not, for ever. A review found this by reading, and the random test
with blackouts and small groups then met it at seed 451. Now only a voter's log raises the floor,
while the longest log still says whom to ask. A committed entry is on a majority of the voters, so
nothing is lost.

## A membership that came back

Seed 3410 of that test lost acknowledged commands. One old voter had slept through its removal, a second
had a new disk, and the third was rolled back. They looked like a whole membership with one disk
replaced, and elected a leader. The new disk held the real log all along, but was only asked for its
name. Now it says what it knows, and the survey follows that to the newer members.

## Do the tests have teeth?

The stories all passed on their first run, which proves little. So we broke the code on purpose:

| removed | tests that failed, of 34 | random faults among them |
|---|---|---|
| the survey | 7 | yes |
| the floor on votes | 6 | yes |
| the memory of a discarded log | 1 | no |
| letting a follower's log go backwards | 1 | no |
| the log's fsync | 14 | yes |

The random test has five nodes, and mixes crashes, torn writes, failing and slow disks, cuts, loss,
handovers and abandoned changes of members with one lost, damaged or rolled-back disk at a time.
It checks that no command applied anywhere is ever lost or replaced, and that reads are not stale.

## What is not covered

- A group of one voter cannot notice its own rollback. Nor can a disk from when the group had one
  voter, if it is its own only seed and no member of the real group reaches it.
- Two disks that lose data at once are survived only if a remaining one holds every acknowledged
  entry.
- With five voters, a forgotten vote could still be counted. That gap [is now closed](five-voters.md).
- The old membership above still comes back if [the new disk learns its topology from the other two](bugs/F8-former-members-revive.md).
