# How much room the sleepers get

## The problem

The [table of sleepers](sleepers.md) had an eighth of a shard's room, and all that the fleet left. It [held a node at its limit](bugs/N1003-silent-vehicles-shut-out-the-live-ones.md), and its [copies disagreed](bugs/N1004-copies-forget-different-sleepers.md).
A smaller table has a price too: a forgotten rest can hide a theft.

## The options

Only the last was built. The shares are of `memory` less 192 MiB, worked out from 64 bytes of its own and 440 of the fleet's for each vehicle.

| option | with no fleet | with half a fleet | why not |
|---|---|---|---|
| all that the fleet leaves, as before | 100% | 56% | A checkpoint and a restart copy the table, so it passes `memory` by itself |
| the same, and shrink when resident memory is high | 100% | 56% | Each copy sees other memory, and a passing flood would cost rests for good |
| only its own part | 13% | 13% | At half the room, that holds 1.5 sleepers with UUIDs for each live vehicle. A fleet that works in shifts has more |
| **its own part, and a quarter of what is left** | 35% | 24% | |

With a quarter, two thirds of the room are free for a fleet that comes at once. That takes two minutes to grow to its size, and the table gives way at the next checkpoint, within one.

## What it forgets first

A smaller table overflows sooner, so the order matters more. Two steps are new.

1. **All but the last two entries of each row.** A tracker that reports once a minute rests after each fix, and six entries take about three times its share. Such a fleet would have pushed out the trucks that really sleep. The earlier entries only serve triage that is behind.
2. The vehicles that are awake.
3. **Those known only by a late position.** A flood of trip IDs is all of this kind, and newer than any sleeper. Losing one can raise a false `exit`, and losing a rest can hide a true one.
4. The longest asleep.

## One bound for all copies

The leader works it out from its smallest copy's memory, and logs it when its six leading bits change. Putting it in each `Advance` would have needed another form of that entry, and would not say whether the shard is full between two of them.

A checkpoint of changes lists the rows that are gone. Saving the table whole whenever it overflows would write a third of the memory each minute.

## Measured

The tester's script, on nodes of 1 GiB with IDs of 120 bytes, one run each:

| | of the fleet's positions saved | resident at the end |
|---|---|---|
| `dd199e02`, as the tester ran it | 0 to 2% | at its `memory` |
| now, after 4.9 million silent IDs | 100% | 754 MiB |
| now, on three nodes, after 6.2 million | 100% | 736 to 746 MiB, and 823 on the way |

A node that `dd199e02` had filled to its limit was also restarted on the new build. It peaked at 1,108 MiB, saved 90 to 95% in the fleet's first 30 s and all from then on, and ended at 739 MiB. No run had a fleet of millions beside the sleepers.

Expiring no longer writes the leaves that it does not change, so a checkpoint's clone goes on sharing them. That was not measured by itself.
