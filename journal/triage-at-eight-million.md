# Triage at eight million vehicles

**The problem.** A profile of three healthy nodes at 8M (`3bd1bf76`, 60 s) gave triage 260 of 2,260 ns a point. That was more than any stage of detection.
About 150 of them answered one question a slice: how many vehicles are within 300 m of each of up to 8,000 places? Every shard goes through all its vehicles for that.

**The cause.** We expected the search of each track to be dear. But over half of the samples in that loop fell on two loads of a hash map.
It listed each place in nine squares of 2.9 km, which made megabytes, and the tracks that streamed by kept pushing it out of the cache.
The squares were also so coarse that many a city's vehicles had their tracks decoded for nothing, which was another 55 ns.

**Now** a place is listed only in the squares of 730 m that it reaches, and a table of bits stands before the map. It has 32 bits for each listed square, or about 128 kB.
Those who may follow a guarded truck are found by the same code, with larger squares. Both now also look across the antimeridian.

| option | outcome |
|---|---|
| Ask the cells, which have every segment sorted by place | Not built. Segments are cleaned and gone after their slice, and triage must give the same answer when it is hours behind. |
| Skip tracks by their narrow form's corner | Not built. That box is 23 km wide, and alerts are where the vehicles are. |
| Finer squares, and bits before the map | Chosen. |

**Its own gain.** In [two profiles at 8M](where-the-time-goes.md#after-the-second-pass), the counting fell from 164 to 67 ns a point. Each is one run, and only the first machine was busy, so up to a tenth of the first figure may be that.
Half of what is left is finding each track's fixes around the slice's end. A large shard's counting also gives way to a close now, which was not timed.

Triage's own machine and the feed take 102 ns, nearly all on the coordinator. That profile is flat: no function has over 6.
