# F89: a node that cannot drain stays empty after its disk is replaced

State: fixed

**Found by** an independent tester (a model), on leads from reading: the tester's script `leads/draining_node_disk_replaced.py`.

**How it showed.** One of three nodes was told to drain, and then got a new disk. Every log stayed at two copies.

**Cause.** The new ID inherits `draining`, and repair gives copies only to active nodes. With no other machine, the old disk's
copies went nowhere.

**Fix.** After repair, any copy that is still wanted on a replaced disk goes to the node that now has its address, draining or
not. The drain stays in force, and goes on when a machine joins.

**Test.** `simulation/timelines.rs`: `a_node_that_cannot_drain_gets_its_copies_back_on_a_new_disk`.

**Cost.** None.
