# Shards split and merge by moving hash ranges

## The problem

A cluster that three nodes founded had 12 shards for ever. Grown to 42 nodes under a million vehicles, its busiest node's CPU did not fall after the twelfth,
each holder kept a twelfth of the fleet, and six nodes held nothing. A cluster that 1,000 nodes founded had 200 shards at any load, and paid their messages.

## How a range moves

| option | for | against |
|---|---|---|
| Found with many shards, and move only copies | Nothing new. | Every shard costs messages in every batch interval and slice, whatever the load. |
| Split inside Raft, with the new log starting from the old one's state | No data crosses the network. | It changes `replica` and its recovery. A merge needs both logs on the same nodes, and is a second mechanism. |
| Let new fixes go to the new shard, and read two shards until the old fixes expire | No parcel. | Repeats, conflicts and views would all span two logs, and trips last for hours. |
| **Hand the range over through the two logs, between two slices** | One mechanism splits and merges. `replica` does not change, and nor does any file of history. | The range's fixes wait for as long as that takes. |

Only the last was built. A handover is put in the topology for a slice that no node has begun, as a change of settings is. We first meant to let the coordinator start one
at any moment between slices. But a hedge of an earlier coordinator may have detected that slice already, and its outcome goes by slots that a release renumbers.

A donor packs every vehicle, and takes in afresh those that stay. Freeing only the leavers' slots would be quicker, but hashes are scattered over the slots, so
no page and no row of labels would be given back. It also leaves one way in and one way out of the store, whose layout can then change beneath.

Gateways are not told the moment. A shard answers `moved`, and the gateway tries the maps before and after the handover in turn. Readers do the same.

## What we had not foreseen

- **Trips do not know their vehicles.** They go by a second hash, and a lost trip or a declared destination outlasts the ID by hours. Each state now has 31 bits of the shard hash,
  in its last two free lanes (72 bytes an entry, from 68), and ranges are cut only between such prefixes. States from before the upgrade have none. Giving those to both shards would
  let a stale twin come back with a later merge, so a shard gives nothing until they are all seen again or gone, which takes a day at most.
- **Keys need not be independent of the count.** A fixed spacing of 1,024 would cap a shard at two million vehicles. Labels are compared only within one slice, so the keys
  may change between any two. The spacing is the next power of two, and version 0 keeps the old keys, for a slice that was half staged at the upgrade.
- **The random test does not find the trap of the tags.** A lingering group's tag is its bearer's key, which a move can give to another bearer. With the map's version taken out of the tag,
  200 seeds with moves before 40% of the slices still passed. A story of four vehicles in `detect/tests/events.rs` fails at once.
- **Late fixes do not move.** They stay with the vehicle's first shard, so that its tombstones are always there, and a repeat is in one series of files. They take no slot, and the first shards' room for them is
  what it was before. Moving them would have meant moving tombstones, of which some name no vehicle.
- **An erasure must travel.** A parcel has two minutes of an erased vehicle's fixes. So the receiver logs the donor's unfinished erasures first, and an order asks afterwards whether a handover has begun meanwhile.
- **A backup must not fall inside a handover.** A donor's cut from before the release and a receiver's from after the adoption would both take the range's fixes.
- **One death during a split stopped every alert,** until an operator gave `trust-disk`. A node could not tell a new log from one that its disk had forgotten, so the log waited for all its founders.
  Ranges meanwhile went to a later shard whose log had begun, and slices need every shard up to the last in use. Now each node asks at its start how many logs there are, so that a later one begins
  with a majority. And no shard gets a range until all before it have begun. In the simulation, the second change alone keeps the alerts coming, and both together let the split end.
- **A folder of 0.5.0 splits six hours after the upgrade,** once its lost trips have lapsed. One run of that length at clock speed 25 had the same export and histories after a split, a restore, a merge and
  an erasure, and `verify` passed. `SPLIT=1 scripts/check-upgrade` does it in 90 s, without routes.

## How many shards

The hash spreads the load, so shares are equal and only the count is decided: one shard for 32,768 vehicles, at least 12, and no more than gives each node equally many leads.
It changes only by half or more. The ranges for a count are a function of that count alone. Giving each new shard a piece of every old one would move fewer vehicles,
but the map would fray with each change. Shards merge from the highest number down, so those in use are always the first, and slices need no list of them.

A shard that has merged away keeps its log, for its history. It is used again at the next split.

## Event partitions

A group's ID has the slice in which it began. So the partition goes by the count at that slice, and a group stays where it is for life. Nothing is handed over,
and readers already merge all partitions. They are not removed again.

## Measurements

`scripts/bench-growth.py`, one run each. All nodes and the generator shared four cores of a machine whose load average was 75 to 130, so waits are far longer than on separate machines.

| a million vehicles | shards | busiest node: CPU, ms/s | memory, MiB |
|---|---|---|---|
| 3 nodes, over 60 s | 12 | 318 | 785 |
| 30 nodes, over 10 s, a minute after the split | 30 | 131 | 537 on three nodes, and at most 345 on the others |

That misses the aim of a quarter. Each node holds a tenth of the fleet, but the 30 together used 3.3 times the CPU of the three.

**The first pace was wrong.** It bounded the donors on each node, so all twelve shards gave in one handover. Ninety copies then rebuilt at once on those four cores,
on the threads that are as urgent as heartbeats. Nodes took each other for dead, ingest got `retry` for about 7 s, and 3,333 fixes were late. Now the donors of one handover hold
at most 200,000 vehicles, or an eighth of the fleet.

With that pace, and phases of 60, 135 and 125 s. The first is too short for the nodes to have filled, so it understates them.

| 600,000 vehicles | shards | busiest node: CPU, ms/s | memory, MiB |
|---|---|---|---|
| 3 nodes | 12 | 144 | 472 |
| 18 nodes, split in four handovers within 51 s | 18 | 110 | 411 |
| drained to 3, and merged by order in two handovers | 12 | 208 | 901 |

Handovers took 0.4 to 1.4 s. None of 21.8 million fixes was late, and the slowest alert took 1.3 s. The growth cost no `retry`, and the last phase 51,023, with a stall of 2.7 s.
The run also showed that 18 shards would never have merged to 12 by themselves, since a merge had to halve the count. A third off is now enough.

Not measured: a donor of a million vehicles, whose rebuilding holds up all its fixes in each of its handovers.

In the simulation, 200 seeds of random faults had 2,739 handovers, and broke no promise.

### From 3 to 30 nodes, on cores of their own

One run each, on 12 and 9 cores, while other benchmarks used the machine's other cores. The phases were 180 s, 240 or 290 s, and 110 or 130 s. Neither run has a result of `verify`.

| vehicles | split took | busiest node's CPU, ms/s | the coordinator's | busiest node's memory, MiB | mean memory | late or sent again |
|---|---|---|---|---|---|---|
| 1M | 74 s | 165 to 89 (54%) | 170 to 108 | 950 to 540 (57%) | 30% | 0 of 66M |
| 4M | 195 s | 493 to 122 (25%) | 501 to 144 | 2,699 to 1,078 (40%) | 24% | 0 of 286M |

At 4M the slowest alert of the growth took 1.06 s. A handover took 0.7 to 1.7 s, and the slowest acknowledgement 1.8 s.
A second, shorter run of each, with the patch below, gave 87 and 125 ms/s, and 508 and 1,034 MiB, on 30 nodes. At 1M, its slowest alert took 0.32 s, and `verify` passed on 95,370 events.

- **CPU.** Among 30 nodes, each pays about 78 ms a second whatever the fleet, and 11 for each million vehicles. In a profile at 1M, 90% was on the runtime's threads, half of that in the kernel,
  with 1,050 wake-ups a second and no function of ours above 1.5%. Only fewer messages would help.
- **Memory.** At 1M the three founders held about 520 MiB, and the others 250 with as many shards. We suspect half-empty pages that the allocator keeps, but have not shown it.

### A drain is too quick

At 4M, draining the 27 nodes at once made one alert wait 4.9 s. A draining node counted as lost, so the three that stayed each restored 27 shards at the same moment.
[A patch](experiments/paced-drain.patch) lets a node take two shards at a time from draining nodes that are up. In one run the slowest alert then took 2.5 s, at the drain's start, and the shrinking 89 s in place of 69.
It is not merged, since it still misses 2 s and has been through no fault scenario.
K43's expected failure, `open_k43_*` in `topology/tests/placement/stories.rs`, counts those 27. The wait at a handover has none: it is processor time that grows with the shard, and a simulated job takes the same time at any size.

### A move lost a file

The simulation's seed 149 lost a file of late fixes in 10 of 14 runs. A new copy sought a snapshot's files only on the leader and on the voters that the snapshot named, of which two had since been replaced.
The leader had no good copy, so the newcomer took the file for lost, became a voter, and a holder of the file left. It now asks the present holders too, and 64 of 64 runs pass.

### The test that failed on one seed

`a_copy_that_is_wanted_again_is_not_deleted_once_it_votes` fails on 1 of 500 seeds of `f1a68783`, and on none of 1,000 since. No copy was deleted. Status joins heartbeats of different ages:
for one poll, a new leader's list of voters met the returning copy's last word that it was current. Its next heartbeat said that the change of voters had yet to end.

## Next

Let a donor pack a range beside its log, so that its other vehicles do not wait (K43). Give the founders' memory back. Try fewer shards than nodes for a small fleet.
