# Running a slice: stages under a coordinator, rerun whole

## The problem

The headline number is the slowest wait from a close to its alerts while a machine fails. Whatever is
done about a failure is therefore on the critical path, and so is whatever state has to be rebuilt.
The starting design had stateless cell owners, labels that return to the shards, and a further reduce
keyed by old group ID.

## Decisions

**One reduce, not three.** A group of slice `n-1` shared clusters `n-18..n-1`, and a group of `n`
shares `n-17..n`. Each lies inside one block of the refinement of `n-17..n-1`. So one shuffle keyed by
the digest of those 17 labels brings together an old group, all its heirs and all their rivals, and
also the members that went silent. This was found on paper before anything was built, so the
three-shuffle version has no figures. It also left cell owners with geometry only: no names, digests
or IDs travel with a segment.

**Barriers driven by the coordinator**, until [dataflow](dataflow.md) replaced them. Each stage is one call to each worker, and data goes straight
between workers. A free-running dataflow would overlap stages, but with barriers the coordinator
always knows whom it is waiting for, which is what hedging needs. Each exchange is all-to-all, so the
barrier is there anyway.

**Rerun the whole slice, not the lost part.** When one of three machines dies, a third of every
owner's input came from it, and the cells should be cut again for four cores. Segments are the one
thing worth keeping, and sources keep them.

**Labels go through the shard's log, in two steps.** We weighed treating labels as soft state, since
they are a function of the fixes. Rebuilding them takes 17 slices of work, and three more minutes of
fixes in memory, which is more than the 600 bytes a vehicle that 8M vehicles allow. Neither was built.
`Stage` stores the outcome and `Advance` folds it in, because a shard that had already moved on could
not serve a rerun for one that had not.

**Followers are the sources.** Working out segments holds the shard's lock. On a leader that delays
acknowledgements, and on a follower it delays nothing. `Advance` must run on the leader too, so the
shards take turns at it, between closes.

**The transport decides who is dead.** A call has no deadline, and fails after 300 ms of silence. The
coordinator needs no failure detector of its own for the common case: it gets an error with a name in
it. A fresh survey before each attempt doubles as the check of who is alive, so a new coordinator
needs no history.

**Skipping empty slices.** After downtime, shards report how far they are idle, and one control entry
covers the lot. While 30 slices are waiting, ingest is refused. Without that, fresh fixes would make
the shards look busy, and every empty slice of the downtime would be run one by one.

## What it gives

At the full load on three small machines, a healthy slice took 0.25 to 0.5 s. One that lost a machine
midway took 0.84 to 1.0 s: the work lost, 300 ms of silence, and a second attempt of about 0.35 s.

| step | effect on the wait |
|---|---|
| first run on separate machines, with route scoring after the close | median 657 ms |
| [keeping freed memory](memory.md), and [not nominating quiet vehicles](quiet-vehicles.md) | 300 to 590 ms in six slices |
| [scoring routes before the close](route-scoring-in-the-cluster.md) | median 360 ms |
| survivors work out a silent source's segments while it is being given up | no gain shown: 0.87 and 0.95 s in two such slices before, and 0.84 to 1.0 s in three after, on other machines |

In 30 minutes of random faults, the slowest slice took 2.2 s, and it was not one that a fault struck. It
closed about 9 s after a machine came back from a power loss. [Uneven machines](uneven-machines.md) follows
that up, and [hedging](hedging.md) replaced the last step above.

## Not built

- **Clustering before the close, and patching after.** The worst case is a failure, and a rerun starts
  from nothing anyway. By estimate it would save the first attempt's 0.3 s of that second.
- **Shorter silences.** Saturated nodes already cause elections at 300 ms.
- **Events as replicated chunks.** The coordinator commits a slice's events as one entry, and a node
  renders them whole. That is work in proportion to the fleet on one node, against the design's own
  rule. It is 12 ms to commit at 2M vehicles, and with delivery it is up to 1 s at 20M ([scaling](scaling.md)).

## A wrong guess

We took the barriers to be free, since each exchange is all-to-all. On three machines they nearly are.
On 26, seven stages each wait for the slowest, and nodes are half idle.
