# F151: `status --wait` passes while a backup still gets 409

State: fixed

**Found by** a tester (a model), as a lead, and confirmed in the simulation.

**How it showed.** A backup that was ordered as soon as a new cluster was whole was refused with "copies are being placed or moved".

**Cause.** Status goes by the copies' own reports. A backup needs the topology to say that they are in place, which the coordinator logs up to a heartbeat later. The end of every move has the same gap.

**Fix.** Status names that as a problem, if it has no other to name for the nodes and copies.

**Test.** `a_cluster_that_has_just_become_whole_can_be_backed_up`, in `simulation/timelines.rs`.

**Cost.** A cluster is whole a fraction of a second later.
