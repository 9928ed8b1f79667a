# Route scoring in the cluster

**Problem.** Trips belong to vehicles and so to shards, while the model and the evidence of jams belong
to everyone. The events must survive reruns and failovers unchanged, and add little to the wait after a
close.

## One lesson a slice

Sources report finished trips and votes. The coordinator merges them into a *lesson* and commits it with
the slice's events. The control log's copies learn it when the slice is *settled*, not when it is
published. A published slice can still run again for its outcome, and it then sees the same knowledge,
so no second version has to be kept. Nodes without the control log fetch the lessons and learn them too:
the lesson is the delta, and there is no other format for one.

Declared destinations and seeded trips queue in the control log and ride with a slice, which gives each
a slice number for the export. Seeding sends trips, not a model: any list of points is safe to learn,
whereas an uploaded model would need every index in it checked.

## Cost

A vehicle is looked at every third slice. States are sorted by a hash of the ID, and a slice sorts the
segments due and walks the two lists together, so nothing depends on a shard's slots or their eviction.

`evaluate cost --preset peak` (2M vehicles, 1M on a trip, 12 shards) gave this CPU time a slice, on a
machine with two to three times as many busy threads as cores:

| minutes in | assess | advance, a copy | learn, a node | outcomes | lesson | model | scorable |
|---|---|---|---|---|---|---|---|
| 30 | 259 ms | 26 ms | 9 ms | 2.0 MB | 39 kB | 18 MB | 0% |
| 60 | 350 ms | 30 ms | 43 ms | 1.8 MB | 128 kB | 37 MB | 2.3% |
| 150 | 412 ms | 31 ms | 58 ms | 1.8 MB | 130 kB | 55 MB | 5.3% |

I had estimated 90 ns a vehicle for assessing, and it is 130 to 200. The profile is flat: cache misses
on names, places and routes. The first run took 705 ms by the wall clock, with the look-up of places as
its largest part, since every standing vehicle asked at every look whether it was at one. It also had a
model of 50 MB after half an hour, nearly all of it "origins" where a vehicle was first seen on the road.
A sampled fleet now records only from known places or after a rest.

**Off the critical path.** Assessing first ran after the close, and was then the largest stage: 80 to
190 ms of a wait of 200 to 440 ms. Publishing trip events one slice later would have removed it, but
delays a hijacking alert by 10 s to gain a tenth of one. Instead a source assesses on its early segments.
After the seal it looks again only where the segment changed, or where the look had read the view and
the view has grown. A test revises from spoilt early fleets in every slice of six hours, and demands the
same bytes as a fresh assessment. In the first half hour of the same run, the work after the close fell
from 259 ms of CPU to 39 ms, with no fixes in between, which is the least it can be. The work outside
it rose to 407 ms, in one run under another load: each vehicle's new state is now kept, and encoded in a
second pass. With three copies and a grown model, scoring thus takes about 0.7 to 0.9 core-seconds a
slice on that loaded machine, against an aim of 0.6. It has not been measured on an idle one.

Stuck trackers and borrowed trips added no cost that I could see. With 150,000 vehicles, old and new run
side by side, the fourth half hour took 154 and 152 ms a slice to assess, 10.6 and 10.7 ms after the
close, and 51 and 50 ms to learn. That was before districts voted on slowness.

## Verifying a later window

A window's route events need the model and every vehicle's state at its start. The cluster keeps no old
copy of either, and taking its word for them would check less. So the reference follows trips from the
first slice, and clusters only the window. That is slow on an old cluster, and impossible once retention
has passed the first slice. Saving the state with each day's archive would lift both limits, and is not
built.

## What did not scale

This design held 64 MiB and recorded 131,000 vehicles at a time, which covered 5% of a fleet of 2M. Its lesson
also went through the log before the alerts. [Covering two million](route-coverage.md) changed all three,
and [CPU at the full load](cpu-at-the-full-load.md) has what scoring costs now.
