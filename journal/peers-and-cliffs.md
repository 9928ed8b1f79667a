# One state for each peer, and the cliffs near the limit

## The problem

Profiles of 0.5.0 near its limit, with one of three nodes down, showed the cluster adding to its own load (N25):

- The control log's lead moved once a slice was published, and before it was settled. The new coordinator ran the slice again, for 10.7 s.
- One survivor's disk fell 80 ms behind, so the other became the source of nearly every shard.
- Detection gives way to ingest, and that wait counted as lag. One survivor called itself slow, and used 0.2 to 0.4 cores while the other was full.
- About 3.5 s of each slice was deliberate sleep, also when the next slice's early work was due.

And distance was taken for sickness (N28). A node 80 ms from its peers was slow for good. One at 600 ms never got a call answered after a restart.

## The changes

| change | evidence |
|---|---|
| A peer is up, slow or down, by one pure function (`base/liveness.rs`). It replaces "silent", "faltering", "lagging" and comparisons with an endless silence, which each caller had mixed in its own way. | The simulations of slow machines and bad links pass with their limits unchanged. |
| Up to 100 ms of a round trip is distance. | With 80 ms between two sites, real nodes were never whole, and now are. One run. |
| A peer that was down gets as much more time as its probe's handshake took, until a call is quicker. | A full restart with one node at 600 ms saves again after 2 s. One run, which also had the fix that keeps the probe's connection. |
| The control log's lead waits until the slice is settled. | No test of its own. |
| Of two copies, neither is passed over for its disk or its backlog, and neither calls itself slow. | Unit tests: each is the source of 6 of 12 shards. |
| A job is not starved while the process has half of its cores. | A unit test. |
| Pauses are shares of the time that is left after the next slice's early work and three times the last wait for alerts. | A unit test. The factor is from the profiles: the second judgement, commit and advance took two to three times the wait. |

The last four were not timed one by one under load.

## What it costs, and what is left

A link that degrades to between 50 and 150 ms is no longer avoided. The fear was that the simulations with 70 and 110 ms would then miss their limits. They did not.

On a later build, with other changes too, one of 144 such simulations did miss: seed 57, with 1,500 ms on a machine of three nodes, had an alert after 3,487 ms, where 3,000 is allowed. Its answers were right. [The cause has been found and fixed](bugs/workers-wait-for-a-slow-holder.md).

Subtracting a constant from every round trip was the first idea. It makes the farthest of three distant sites stand out, so distance is a second condition instead.

Attempts still keep marks of their own (`slice/suspicion.rs`) and three kinds of deadline. One deadline that doubles has not been tried, and hedges and standbys have not been measured again.
