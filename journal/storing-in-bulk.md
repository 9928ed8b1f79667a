# Storing fixes in bulk on every copy

**The problem.** Applying fixes was the largest cost after the messages: 765 of 0.5.0's 5,030 ns a point. In a profile of three nodes, the leader alone spent as much on it as both followers.
It needs its verdicts at once, so it stored each entry as it came. That is a record and several lines of a track for each fix, each a miss in the caches and in the address translation.

**The decision.** A leader is now a follower that also foresees verdicts. It keeps 16 bytes a vehicle: the latest time, a bit for each of the 64 seconds before, and a link to notes of the fixes that are not stored yet.
For nearly every fix, that one line shows that its time is new. The entries wait in the same backlog as on any copy, and are stored in slot order a few times a slice.

No stored form changed, and the state is still a function of the log alone. The notes are dropped whenever an entry passes that they have not seen, so a change of leader needs no step of its own.

## Each change's gain

These are ns a fix in `detect`'s example `replica`, at 1.2M vehicles on one thread. Old and new ran side by side on a very busy 2.8 GHz Xeon, in incremental builds. Each row is one run, and the same binary varied by a quarter.

| change | leader | follower |
|---|---|---|
| before | 361, 319 | 295, 250 |
| Backlogs are sorted by slot and stored twice a slice, with no sweep. The leader judges from the record and a chain of notes. | 343 | 225 |
| The leader judges from the 16 bytes alone. | **204**: 65 to judge, 139 to store | **144** |

The follower's two rows are the same code, which shows the noise.

**A wrong guess.** We first left out the bits, since nine fixes in ten are later than all that their vehicle has. The other tenth each searched a cold track, which cost a third of the judging, and the record was a second miss
beside the chain's head. That version gained almost nothing.

A node also no longer empties its backlog for work that cannot see it. A source used to store each entry as it came from its first segments until the slice was folded in, which is 4 to 9 s in 10.

## Segments

| change | ns a vehicle |
|---|---|
| before | 173 to 246 |
| One vector pass counts the fixes before all eight instants, and reckoning is tested once, not for each position. | 139 to 192 |
| The picks are one vector's arithmetic, and a mean takes 5 divisions, not 15. | the same share of the profile |

We had expected a third from the last row. About 470 instructions are left, with no stall that stands out. Testing only starts and means in the sweep's first pass took 5% off that kernel.

## Checkpoints

Trips are saved whole in one checkpoint of five, and as outcomes in the others. [An earlier trial](memory-and-writes.md#writes) of that took 49.6 bytes written a fix to 38.1 after half an hour.
A handover changes trips outside any outcome, so the only other ways to change them make the next checkpoint whole.

## The roofline

| step, for a fix | bound by | floor on that machine, estimated | measured |
|---|---|---|---|
| finding its slot | two random lines, of about 25 ns each even when fetched together | 50 | 90 |
| its verdict | one random line | 25 | 65 |
| storing it, on each copy | 350 bytes in sequence, and about 150 instructions | 50 | 140 |
| a segment, twice | 200 bytes in sequence, and about 250 instructions | 70 | 150 |

Storing takes about 570 instructions now, of which the test for smoothness is the largest part.

## Not built

| option | why not |
|---|---|
| The leader judges before the commit, and logs only saved fixes | A follower's judging is one comparison in a record that it reads anyway, and 99.5% of fixes are saved. It would add uncommitted state for a deposed leader to undo. |
| Encoding the archive from the tracks | Each of a vehicle's 17 to 19 fixes would need its `received`, speed and heading: 35 to 110 bytes, against the 77 that the open rows take. |
| Building each page afresh once a slice | The passes just before a close store few fixes, and would each copy the whole shard. |
| Both judgements' segments in one pass | Their views differ, so two thirds of the means do. We estimate 3% of `scan`. |
| Compiling the archive's coder for newer processors | It went from 3.85 to 2.80 ns a number, which is about 6 ns a fix. |
| Finding slots by a long hash, without reading the ID | It saves one line, and is not exact. |

Late fixes still enter the log twice. A leader could settle them as it packs, since all that bears on a closed slice has been applied. That would save 12 of their 47 bytes.

## On nodes, and in `scan`

These are single runs on a busy machine, of `c81bbb5` and `409fa77e`, so they include the write path's changes.
On three nodes with 600,000 vehicles, a point went from 11,009 to 6,840 ns, and a fix from 65 to 40 bytes written. Memory **rose** from 621 to 712 MiB a node, and we have not found why.

| `scan` of 500,000 vehicles on one thread, s | read | ingest | segments | routes | clusters | second judgement | all |
|---|---|---|---|---|---|---|---|
| 0.5.0 | 4.4 | 3.8 | 1.4 | 3.5 | 2.3 | 3.8 | 21.2 |
| `c81bbb5` | 4.3 | 3.8 | 2.3 | 3.4 | 2.7 | 4.6 | 23.1 |
| `409fa77e` | 4.2 | 3.9 | 1.8 | 3.6 | 2.6 | 4.0 | 22.1 |
