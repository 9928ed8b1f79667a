# Chaining in one reduce

**Problem.** After the close, labels must become groups, heirs, IDs and events. The starting design
took two rounds: find the groups at the cell owners, and then reduce by old group ID, because a group
can split across owners or vanish without any segment. It also put a digest and a group ID on every
segment. Each round is a network wait on the path from close to alert.

## The decision

Call the vehicles that had the same labels in slices n-17 to n-1 a *block*. Split by the label of n, a
block gives the groups of n. Split by the label of n-18, it gives the groups of n-1. So a group, its
heir and every rival for its ID are in one block, and one reduce by block decides everything. Shards
nominate, not cells, so a group that has gone silent is still nominated, and ends.

Two things follow.

- **Members need no group ID.** The reducer finds the old groups again from the labels. Only the
  smallest member carries a *banner*: ID, kind and place. When a jam of 50,000 changes, two banner
  messages return to the shards, not 50,000.
- **The history is only ever read at its two ends.** The digest and the count of moving segments are
  rolling sums. So a shard keeps the oldest column and each later slice's changes, which are the very
  bytes that came through the log. A label is the smallest key in its cluster, so a parked vehicle's
  does not change.

For 2M vehicles, a slice's outcomes are 1.3 MB, where plain labels would be 8 MB. A saved shard is 19
bytes a vehicle with the IDs, where 18 plain labels alone would be 72.

The digest is a sum of 64-bit mixes of (slice, label). That guards against chance, not against a sender
who could steer the labels of chosen vehicles, so cluster version 2 [takes digests under a key](bugs/K34-digest-without-a-key.md).

## Fewer bytes, or less work

Figures are from `examples/replica.rs`: 2M vehicles, 12 shards, 6 reducers, one thread, on a shared
32-core machine. Its load moved the times by a factor of two, so only those in one column compare.

| | nominations | nominate, same load | reduce, same load |
|---|---|---|---|
| **one record a candidate** | 32.7 MB | 163 ms | 99 ms |
| one record for a shard's candidates with equal labels | 23.0 MB | 320 ms | 124 ms |

The bytes are for the same traffic. The times were taken side by side at a load of 90, after a change
to the generator had made the first row's nominations a fifth smaller. At a load of 20 the first row
took 47 and 58 ms.

We expected "parties" to win, since many candidates stand in depots. But hashing by vehicle spreads a
depot over 12 shards, so most parties are tiny, and gathering them takes a hash table and an ID
comparison for each candidate. The saving is 2 MB a machine, about 17 ms at 1 Gbit/s and 2 ms at 10.
The cost is about as much CPU time on the same path, and more code. Parties are in the history, in the
commit "Score routes in scan, and send a shard's like candidates as one party". They may win on a slow
network, or with few shards.

What did help the reducer is to do little. One pass sums each block. A block whose members all have
the same two labels, and whose kind is unchanged, has no event, and is never sorted.

[quiet-vehicles.md](quiet-vehicles.md) tells how most candidates later came to be left out.

## Jams

Within a block, members are sorted by their two labels, and every choice is a maximum over the runs of
that order. IDs are sorted only for the lists that an event prints. The generator's stop-and-go jam, with
1,000 other vehicles, took this long a slice on one thread, at a load of about 60:

| jam | 5,000 | 20,000 | 50,000 | 200,000 |
|---|---|---|---|---|
| nominate | 0.3 ms | 0.6 ms | 1.7 ms | 10.5 ms |
| reduce | 0.1 ms | 0.5 ms | 4.1 ms | 7.6 ms |

A block goes to one reducer whole, so the largest jam bounds how well the reduce can be shared out.
