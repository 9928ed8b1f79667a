# Scoring the routes of two million vehicles

**Problem.** At 2M vehicles, 2.6% of trips could be scored after an hour and 5% after two. The model was capped at
64 MiB, and only 131,000 vehicles recorded their trips. The aim was the whole fleet, on three machines of 2 cores and
8 GiB, for at most 3.3 core-seconds a slice, and with no longer wait for alerts.

All times here are CPU time from `evaluate cost --preset peak`, on a machine with two to three times as many busy
threads as cores.

## What simply raising the limits would cost

A fleet of 100,000 was below both limits, so it shows what can be had: 35% of trips scorable after an hour and 85%
after two. A place needs twelve finished trips, and that takes this long. Times twenty, it also gives the price:

| at two hours | 100,000, times 20 | why |
|---|---|---|
| model | 1.27 GB | 16 bytes a waypoint, and a third of it "origins" where a vehicle was first seen on the road |
| looks, with recording | 3.8 s, done twice | a recorder reads and cleans its view at every look |
| learning | 1.4 s on each node | each trip copied its origin, and followed every route from there |
| lesson | 1.6 MB | merged and committed between the close and the alerts |
| checkpoint | the whole model | encoded in one buffer, while the control log waited |

I had expected memory to be the obstacle. It was CPU: about 12 core-seconds for three nodes.

## Options

| option | verdict |
|---|---|
| shard the model by origin | Not built. A vehicle's shard is by its ID, so every shard needs every origin, or a round trip for each look. With three copies on three nodes it saves nothing |
| shared pieces of road | Not built. Routes of one place share only their first kilometres, and times belong to a route. It would have changed every rule |
| waypoints of 8 bytes, times of 2 | **Kept.** Each line has its own units. Eight generated seeds and Chicago gave the very same counts as before |
| thinning routes (20 m, 8 s, legs up to 1.2 km) | **Kept past 64 MiB only.** It saves 18% of the model, and 21% with 20 s. Generated traffic does not notice: 95.73% found against 95.75%. Chicago does: 673 found against 688, ten of the loss in fast trips. So no model that fitted before is thinned |
| recording only a trickle at well-known places | **Kept, from 30 trips a route.** From 10, rare routes became normal too late: at 20,000 vehicles 0.26% of normal trips were flagged, against 0.16% with 30 or with no trickle. Both were tried on one seed |
| checkpoints of changed places only | Not built. By the rate of trips, most places change between two checkpoints while the fleet learns |
| checkpoints in parts | **Kept.** Each part is encoded when the last is on disk. Parts count as state, not as archive: no peer keeps an old one, so damage makes a new node. A model of 240 MB took 1.8 s to write, and the next slice's wait did not stand out |

## Where the time went

- **Trails grow after the alerts.** No event depends on a trail. So its new steps are worked out with the slice's
  outcome: once, not on the understudy, and never again because a late fix came.
- **The lesson rides with the entry that settles the slice.** Less is now done before the alerts than at 5% coverage.
- **Learning is in place.** The state holds a future of the next version, and nothing else holds the last. With one
  waypoint to rule out most routes, and no sort in the review, a trip went from 120 to 40 µs at 40,000 vehicles.
  That includes thinning, and measuring with a node's allocator.
- **Routes are fetched ahead.** With 370 MB of model, a look mostly waited for four loads in a row. Fetching them for 64
  vehicles at a time took looks from 250 to 172 ms, side by side at 400,000 vehicles.

## Result

[The manual](../docs/internals/route-rules.md#cost) has today's figures. The large fleet learns as fast as the small one.
Its three nodes need about 4 core-seconds a slice at the peak of learning, which **misses the aim** of 3.3 on this loaded
machine. The old code took 1.7 by the same sum, at 2.6% coverage. On an idle machine, the sum for
400,000 vehicles at 60 minutes was 0.60 s (three runs, 0.58 to 0.64), against 0.71 s here. That would make the peak about 3.5.
Reading and cleaning each recorder's whole view, for its last 30 s, was the plainest saving left, and
[has since been made](cpu-at-the-full-load.md).

In its second hour a fleet of 400,000 flags 1.26% of normal trips. The old code flags 1.23% at 40,000, so this is a young
model and not the new rules. But it now applies to the whole fleet. [Return trips](route-young-model.md) later removed most of it.

Five nodes with 150,000 vehicles ran for an hour of their clock. Two nodes without the control log and the coordinator
were killed in turn, and one disk was emptied, when the model had three parts. `verify` then found all 255,449 events
right, 2,853 of them on trips. It took 577 CPU-seconds, and 494 without routes, and 1.8 GB either way. The reference
scores on one thread, so the wall time grew more: 253 s against 139, under a changing load. By the table, the first half
hour of 2M takes it about 200 s of scoring, against 100 before. I have not run that.

## Bounds

A lesson keeps the start of a fixed order: trips by their vehicle's hash, stretches by theirs. What a shard cuts, the
whole would have cut too, so the reference agrees without knowing the shards. The cut by points keeps the trip that
crosses the limit. Without it, a shard could drop a long trip and the merge then admit a later, shorter one.

That bounds the log, but the coordinator could still be sent a full lesson by every shard. So the census, which every
shard has, also limits who records. A fleet beyond 2.2M records *fewer* vehicles than
one of 2.2M. It cannot be covered whole anyway, and 8M on three small machines has no CPU or memory to spare.

Spreading route events over the annexes was left out. At 2M there are about 500 a slice.

## Larger fleets

Those bounds were constants, so no number of machines covered more than about 2M vehicles.

| option | verdict |
|---|---|
| let the bounds follow the census | Not built. Three small machines with 16M vehicles would need about 32 core-seconds a slice. |
| let them follow the number of nodes | Not built. Events would then depend on the cluster's size, and every node still holds the whole model. |
| **let them follow `route_memory_mib`** | Kept. Each whole GiB multiplies the recorders, the lesson, the road conditions and the lost trips. A lesson carries its factor, so old ones are learned as before. |
| **no bound on scored trips** | Kept. Scoring is spread over the shards, and a watched vehicle's trip can no longer be turned away. |

The default stays at 1 GiB at most, so 12M vehicles need `route_memory_mib = 6144` when the cluster is founded.

| `evaluate cost` at 4M vehicles, after 30 minutes, one run each | trips scorable | model | a slice: looks; learning; lesson |
|---|---|---|---|
| 1 GiB | 32% | 177 MB | 2.6 s; 43 ms; 0.7 MB |
| 2 GiB | 71% | 415 MB | 3.3 s; 152 ms; 1.8 MB |

## Found on the way

- The table of road conditions, 131,000 stretches, was full after half an hour at 2M, with 1% of trips scorable. A full
  table turns new jams away, and with the fleet covered that would have been a flood of alerts. It now takes a million, and about half is used.
- A node whose copy of the control log lagged by 150 ms fetched the whole model. It now fetches the missing lessons.
- Each detour leaves a route for eight weeks, and a full model forgot whole places to keep them. It now forgets those first.

## Still open

- A model full of 768 MiB is 100 bytes a vehicle at 8M. That takes over a day of turns, and no run was that long.
- Routes gain times for each hour of the day, about 250 bytes each. By that count 2M vehicles need about 600 MB after some
  days. That is under the bound, but was not run either.
- A mature model's accuracy was measured with the large fleet's rules forced on 20,000 vehicles, not on 2M.
- The share that is scored at 12M is not measured: `evaluate cost` had not reached its first half hour after 12 minutes on seven cores. By proportion, a lesson is then 10 MB, and each node learns for 2.4 s a slice.
- `route_memory_mib` cannot be changed on a running cluster. In a fleet too large for it, a watched vehicle's roads get no preference.
