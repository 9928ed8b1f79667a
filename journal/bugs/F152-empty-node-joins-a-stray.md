# F152: an empty node joins a cluster that has given way

State: fixed

**Found by** a tester (a model), as a lead, and confirmed in the simulation.

**How it showed.** A seed had founded a [second cluster](F1-replaced-seed-founds-again.md), and had been stopped by the first. A member of the first then got a new disk, asked that seed, and joined the second.

**Cause.** A node that has been claimed by an older cluster went on offering its own to whoever asked.

**Fix.** It refuses the greeting. The empty node then asks its other seeds, or the cluster that is calling it. Before the two clusters have met, neither the seed nor the empty node can know better.

**Test.** The end of `a_cluster_that_was_founded_unheard_stops_when_the_older_one_finds_it`, in `simulation/timelines.rs`.

**Cost.** None.
