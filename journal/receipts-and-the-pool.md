# Receipts for unfiled fixes, and a finer pool

**Problem.** At 2M vehicles a node held 1,672 MiB, against 0.5.0's 1,395, and we did not know why. The goal was half of 0.5.0's, and 16M vehicles within 6.4 GiB.

**Result.** A node holds 1,235 MiB. Both goals are missed. Each figure below is one run of `scripts/bench-capacity.py cost`, of under five minutes, so the route model was empty.

## Where the memory went

[A sampler](experiments/heap-sampler.patch) on `c2a996e4` recorded the stacks of live blocks, at one in 64 KiB. This is one node at 2M, at the peak of a slice.

| | MiB |
|---|---|
| recent fixes | 317 |
| **the archive's open rows** | **257** |
| trips' states; trails; outcomes that wait for a checkpoint | 145; 15; 18 |
| records; index; the leader's heads | 123; 12; 10 |
| labels | 59 |
| segments, looks, clustering and digests | 139 |
| the feed's events, unpacked and rendered | 74 |
| messages, the log's cache and the rest | 89 |
| live | 1,258 |
| **resident and not live** | **about 420** |

Two minutes in, mimalloc was resident at 800 MiB for 515 that were live, and the pool at 680 for 600. Nearly all of mimalloc's bytes were in blocks of 8 to 80 KiB.

We had guessed that backlogs pinned large network buffers. Those take about 20 MiB. We had also put the open rows at 77 bytes a vehicle, and they took 105 to 135.
We did not sample 0.5.0, so the rise since is not fully explained. Waiting outcomes and heads are new, and the outcomes took 76 MiB while the fleet was first seen.

## The changes

| at 2M, on a busy 2.8 GHz Xeon | MiB a node | how |
|---|---|---|
| before | 1,688 and 1,673 | two nodes, with the sampler |
| the pool takes blocks from 8 KiB, not 80 | 1,464 | the third node of that run, still with first fit |
| and best fit, receipts, and outcomes at their exact size | 1,235, 1,189 and 1,181 | a later run, without the sampler, and with other commits |

**The pool.** This is the patch that [we once left out](memory-and-writes.md#second-attempt-the-allocator) for a gain of 7%. It now gains 13%.
`swamped` passed with it, at 524 MiB. On cores that other runs shared, `burst` kept every promise but recovered in 33 s, against the 30 allowed, and we cut `overload` off after 450 s.

**Receipts.** An open row repeated the position that the track has, and each file's buffer repeated the IDs. A fix now leaves a *receipt*: its slot, two times, speed and heading, bit-packed to about 8 bytes in place of 18.
A checkpoint copies the shard's tracks, and a compute thread joins them with the receipts. The files' format is unchanged. A fix is kept whole if it has alarms, or before its track would lose it, as in a handover.
One vehicle's export now picks out its own receipts, where it encoded the whole minute.

CPU a point was 5,431 ns before, with the sampler, and 5,665 after. The machine's load was 70 to 130, so that shows no gain and cannot rule out a small loss.

| other option, by estimate | why not |
|---|---|
| Bit-packing the rows as they were | 15.6 bytes in place of 18. |
| Positions as differences from the vehicle's last | About 13 bytes, since one slow tracker sets a block's width. |
| Joining receipts and tracks under the lock | It saves the copy, but holds up a leader for about 30 ms at 2M, against 7. |
| A file every 30 s | It halves the rows, but writes each ID and first fix twice as often. |

**A returning node** decoded its own checkpoint's fixes, and then the leader's snapshot's. It now decodes its own only when the state is first used, and an install drops the old state first.
At 8M it was ready after 31.5 s, against a goal of 15. The run before had ended after 29 s without it being ready, so this change's own gain is unknown.

## Larger fleets

These ran side by side on a quiet 32-core EPYC, with two pinned cores a node, on `64bb44a2`.

| vehicles | MiB a node | ns a point | bytes written a fix | |
|---|---|---|---|---|
| 8M, after 130 s | 3,937; 4,245 with one down; 4,568 as it returned | 2,795 | 40.9 | Alerts took up to 1.0 s with one down, but 2.8 and 2.5 s during the return. |
| 16M, after 160 s, with `memory` at 12 GiB | 7,435 | | | It did not hold: 1.8 cores a node, alerts after 9 s, and 77M fixes given up. |

An earlier run at 8M took 5,207 MiB and 2,654 ns. This one's healthy phase came before groups form, so it understates. Admission still reserves 600 bytes a vehicle.

## The floor, and what is left

A full copy needs about 300 bytes a vehicle, by estimate: 18 fixes of 8 bytes, 30 of receipts, 25 of ID and index, 72 of trip and 30 of labels. That is 570 MiB at 2M, before any buffer.
So half of 0.5.0's, 700 MiB, all but needs a third copy that keeps only the log. The log and the archive alone write 20 bytes a fix.

In a profile before these changes, storing took 7.3% of the samples, laying pages out 2.8% and its copies, and the archive about 7%. Nothing was done for CPU or for bytes written. Next:

- Profile a return. Installs take turns, so they use one core, and the survivors' alerts slow down meanwhile.
- Encode each archive file on one copy, and send it to the others.
- Lay pages out in place. Today each layout copies a page twice.
- Save IDs as differences between whole checkpoints, for about 2 bytes a fix.
- Keep one list of segments on a source, not two, and let the feed drop its unpacked events once they are rendered.

A review by reading found no loss in receipts, and two costs that nobody has measured. A checkpoint copies its shard's tracks before it waits for its turn, so several shards that catch up can each hold a copy.
And after a split, each unfiled fix that has left takes about 64 bytes until the next checkpoint.
