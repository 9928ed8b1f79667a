# What a panic in applying the log may cost

## The problem

A committed entry is applied by every copy, and again at every start. So one that panics ends the cluster for good. That happened twice ([N1000](bugs/N1000-upgrade-dies-on-late-fixes-out-of-order.md), [N1001](bugs/N1001-long-outage-overflows-the-stack.md)), both times in the sleepers, which are only advice to the guards.

## The decision

| state | a panic costs | why |
|---|---|---|
| one row of the sleepers | that row | A row is edited apart from the map, so the rest is sound. All copies drop the same one |
| any other work on that table | the table | It may be half changed. It fills again as vehicles fall silent |
| fixes, labels, the archive, alerts, the control log | the process | Going on could lose or change what was confirmed |
| trips and the route model | the process | They give published events, which must equal the reference's, and cannot be worked out again from the log that is left |

Status warns of a dropped row until the node restarts. A stack overflow cannot be caught, so recursion had to go instead.

**Options that lost,** by reasoning. Skipping an entry that panics would let copies go on from half-changed fixes. Dropping the whole table for one row would hide every sleeper's theft for one tracker's sake.
Refilling a dropped table from history would have run N1000's own entry in a loop.

## The audit

It listed each `expect`, `assert`, `panic` and `unreachable` in the shards, the control log, the event partitions, the trips, the model and the archive, and read those that an input could bear on. It did not list indexing or arithmetic. The seeded test covers those for the shards, once overflow checks are on.

| what | what an input can choose | verdict |
|---|---|---|
| `Deferred` | how long the chain is | N1001. No other recursion was found |
| the sleepers' rows | the order and times of late fixes | N1000 |
| the sleepers' erasures | Each range brought all of its donor's, so a move back doubled them | They are merged now |
| the trips' trails | two IDs with one hash | [N1005](bugs/N1005-two-ids-with-one-hash-crash-the-trips.md) |
| keys | the count of shards, and the fleet | [N1006](bugs/N1006-keys-overflow-beyond-512-shards.md) |
| an ID's length and text, a fix's place and time | all | A batch is checked before it is logged. An ID has at most 128 bytes of UTF-8 |
| `reload`, and a receipt's delay | a fix's time, and how far detection is behind | Only fixes between the last close and the stamps' span are saved, and `received` is clamped between two closes. No seed reached these |
| `Stage`, `Advance` and handovers that come again or late | their order | Each is ignored at another slice |
| decoding entries and checkpoints | nothing | The node wrote them, and a checksum guards them |
| the control log's three | nothing | Each follows from the lines before it |
| the size of a recall after the upgrade from 0.6.1 | the vehicles of six hours of history | **Not bounded.** It is logged in chunks, and cannot panic, but is held in memory whole |

## The seeded test

`node/src/shard/any_order.rs` runs three shards of three copies, each a real log on a simulated disk, with real detection and trips. It mixes timely, late and repeated rows, recalls, erasures, bounds, handovers, repeated entries, lost slices, reads and restarts, under three kinds of settings.
Copies must have the same vehicles, trips, sleepers and files byte for byte, with no caught panic, and the files must hold exactly the saved fixes.

CI runs 12 seeds of 150 slices, and a stall of 6,000 seals. A run of 400 seeds found nothing more.

| with this taken out | it |
|---|---|
| the fix of N1000 | fails at the third seed |
| the loop of N1001 | overflows its stack in the stall |
| the list of forgotten rows (N1004) | finds that the sleepers differ after 20 slices of the first seed |

`scripts/check-upgrade` from 0.6.1 to `dd199e02` now fails too, with the nodes dead. So it did not get far enough to show N1002 by itself.

It does not change settings on the way, let fixes expire, or drive the control log. The simulation of whole clusters does those, in the orders that a coordinator gives.
