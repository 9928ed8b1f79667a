# F59: growing with `convoy up --nodes` can leave a cluster in which no node starts

State: fixed

**Found by** two independent testers (models): the scripts `storage/up_cannot_grow_on_a_small_machine.py` and
`operator/up-grows-too-small.py`.

**How it showed.** Once the even share of memory had more than halved, new nodes exited, and after the next stop the old ones did
too.

**Cause.** The founding fixes `route_memory_mib` at a quarter of a node's memory, and a node needs twice that. `convoy up` worked
the share out anew for each `--nodes`.

**Fix.** The default share never falls under what the founding asks for. `convoy up` derives that from the remembered number of
founding nodes, by the node's own rule, so it also holds for folders that 0.4.0 made.

**Test.** `local_cluster.rs`: `a_grown_cluster_has_the_memory_that_its_founding_asks_for`.

**Cost.** The limits of a cluster that has grown this far add up to more than the machine has, as they already did at the floor of
512 MiB. They are reached only with a full route model and a large fleet.
