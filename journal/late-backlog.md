# A late backlog, and the account of memory

## The problem

A quarter of 8M vehicles was out of reach for 150 s, and sent its backlog within a minute. Nodes went from 2.8 to 6.4 GiB, and refused timely positions.
With plain HTTP senders the cluster collapsed ([N1080](bugs/N1080-late-backlog-takes-timely-positions-place.md)).

We played it at a third of the size: 2.67M vehicles, and three nodes of 2,184 MiB that shared two cores. The load came from `plain_sender`, in the examples of `convoy-traffic`.
The machine's other cores were busy with builds. Each figure here is of one run.

## Where the memory was

We sampled the stacks of live blocks, [as before](resident-bytes.md). heaptrack cannot see our allocator.

| MiB on one node | before the backlog | at the peak |
|---|---|---|
| pages of tracks | 306 | 795 |
| snapshots of shards, and their unfiled timely fixes, for checkpoints | 0 | 490 |
| merges under way, and their receipts | 25 | 271 |
| the sleepers' table | 29 | 170 |
| **the late rows themselves** | 0 | 119 |
| all | 720 | 2,271 |

**Our guess was wrong.** By reading, we had blamed the late rows that wait to be sorted, the sleepers' deferred changes and the sifter. Together they were a small part.
A shard that was half full of late rows asked for a checkpoint, and so every shard took one in every slice, six times the usual number. They are made one at a time, at a low priority.
Each holds the old version of all that changes while it waits, and after one merge that is the whole shard. So the bound on late rows, which was meant to save memory, spent it.

It needs full processors. With 2M vehicles on the same two cores, and convoy's own sender, checkpoints kept up, and a node only went from 798 to 1,111 MiB.
In that run a late row cost each node about 2.9 µs. By the profile, entering it among the sleepers and sorting it into its file were the two largest parts.

By reading, the plain sender met a second fault. A gateway held up to 160 of its requests for 1.5 s each, until they had a turn. Three gateways so took more than its 384 connections, and its timely rows queued behind them.
We did not measure that by itself.

## What changed

| change | why |
|---|---|
| A shard takes an early checkpoint only if its late rows weigh a quarter of its fleet | The cost of a checkpoint is then bounded by that of the rows. A small fleet still drains a large backlog slice by slice. This replaces the special case for a full shard |
| A shard may hold up to 1/8 of its share of memory in place of 1/32, as far as its fleet leaves room | The room is now freed once a minute |
| Each node counts its late rows until the last holder drops them, and tells its peers whether it has room | The leader used to see only its own shard's rows since the last checkpoint |
| It has no room while a checkpoint has waited 5 s, or while 1.5M rows a core wait for the sleepers | These two set the pace by the work that really gets done |
| At most eight requests wait at a gateway | The rest are answered at once, and free their connections |
| A closed row needs its turn before it takes the timely way | For 70 s after its close it may be a repeat, which only its shard can tell. It used to take a place in the window, and a log entry, each time that it was deferred |
| `Retry-After` grows with the token's deferred rows, up to 15 s | Ten million deferred rows would else come back every second |
| Filing sorts 24 bytes for each row, by the first 16 bytes of its ID | It built a tree of vectors, with a `memcmp` at each step. The file's bytes are the same |
| Readers of alarms skip the entries that have none | They read a whole backlog after each seal, and for each SOS |

| at a third of the size | before | after, without the rule on waiting checkpoints |
|---|---|---|
| largest node before the backlog; during it, MiB | 1,046; 2,578 | 1,048; 1,483 |
| slowest alert in the backlog | 9.7 s or more, since status missed some slices | 0.8 s |
| fixes that were made with a second to spare, and ended late | 1,043,427 | 0 |
| least timely fixes saved in 10 s, of 335,000 a second | 14,000 | 334,000 |
| the last late row was kept, after the carrier's return | 150 s | 90 s |

The changes were measured only together.

With all of them, and convoy's own sender, the largest node went from 1,033 to 1,572 MiB, and the slowest alert took 0.8 s. A whole CI ran on the same cores meanwhile, and the nodes took each other for dead a few times.
That is still half as much again, of which late rows may take 270 MiB by design.

At half the size, `scripts/bench-capacity.py late` held: 4M vehicles from plain senders, on nodes of one pinned core and 3,276 MiB, with TLS. The largest node went from 1,341 to 2,111 MiB, and the slowest alert took 1.4 s.
No timely fix was late, and all 14.3M late ones were kept. Its outage began 30 s into the load, so the first of those sizes is of a fleet that was still forming its groups.

**At the full size, memory and alerts held, but some timely fixes were late.** With 8M vehicles from plain senders, the largest node went from 2,594 to 3,996 MiB of 6,553, and the slowest known alert took 0.9 s. One slice's wait was not recorded.
All 29M late fixes were kept. But 118,086 of them had been made with a second to spare, against 74M before. We did not find out why.
The nodes used 0.9 of their two cores on average. The senders shared four cores, and builds ran on all of them, so those fixes may have waited in the senders. The run needs over 15 GB of disk.

## Options that we did not build

| option | why not |
|---|---|
| File late rows apart from checkpoints | It frees the room in each slice at no cost to the fleet, and is the right step if the pace must rise. But the log could not be cut behind such a file, and a copy's files are listed only by checkpoints |
| Pack the rows while they wait | A slice has only two or three rows of a vehicle, so the ID would still be most of each |
| Let a majority of copies set the pace | The slowest copy is usually the coordinator's, and its alerts would pay |
| Wait for every copy, however it fares | One frozen disk would stop all late rows. So a node that is slow, catching up or out of disk does not count. It stops applying its log once two checkpoints of a shard wait |
| Answer closed rows `late` without asking their shard, while there is no room | A repeat of a saved row would be called late |

## What it costs

- A node keeps at most 150,000 late rows a second for each core. With ample memory and idle cores it used to keep more.
- A repeat of a saved row whose slice is published can be `deferred`, if it comes with thousands of others at a busy moment.
- While any copy has no room, even a single late row is deferred, unless it has an alarm.

## What the account lacks

It has late rows, sieves and waiting checkpoints. The fleet and the sleepers have their reserved shares. Cuts, triage's evidence, plain exports and a restart's loading reserve nothing, and count only through the resident total.
A flood of timely fixes can still make checkpoints wait, two for each shard at most.
