# F50: a fleet that was too large took nodes a third past their memory

State: fixed

**Found by** an independent tester (a model), on overload and memory: the script `stress/large-fleet-passes-memory.py`.

**How it showed.** Three nodes with 2 GiB were offered 6.5 million vehicles, and reached 2.6 GiB while they refused every fix.

**Cause.** The only limit went by the present size. But a vehicle's segments, cells and trip are allocated 55 s and more after its fixes are saved. The limit on the fleet was made for that very delay, and counted only cores.

**Fix** (`ingest/newcomers.rs`). A shard takes no new vehicles once a node holds one for each 600 bytes of its `memory`. The tester's peaks were 630 bytes a vehicle at 2 million and 580 at 4 million, with the fixed costs. Known vehicles are still served, and status names the node.

**Test.** `a_cluster_takes_no_more_vehicles_than_its_smallest_memory_holds` in `node/tests/simulation/full.rs`. Without the rule, nothing stops that fleet below five times its size.

**Checked again**, since the script came to peak at only 1.4 GiB. The same sender takes nodes of 0.4.0 to 2,691 MiB, so the limit is what holds them. But the low figure is the sender's doing: its retries for refused
vehicles crowd out the fixes of the known ones, and it saved 14 million in 140 s. With 3.55 million vehicles, just under the limit, it saved 57.5 million, and the nodes of 2 GiB peaked at 1,925 MiB.

**Cost.** A fleet that needs less than 600 bytes a vehicle, as without routes, is refused sooner than it must be. A full route model or a fix every second needs more, and is still left to the limit on the present size.

**Not taken.** We could add the cost of only the young vehicles to the measured size. That adapts to the fleet. But a flood of requests raises the size for a while, and new vehicles would then be refused for minutes after it.

**It came back.** Later the script failed again: the three nodes reached 2,309, 2,299 and 2,281 MiB, where 2,304 are allowed, and the peaks were still rising after 140 s. A second run reached 2,342 MiB. Both were on a busy machine.
The likely reason is that the sender no longer lets refused vehicles crowd out the known ones, so the nodes now carry a full fleet and the flood of repeats.
A node now [sets its fixed costs aside](../reservation.md) first, and `tests/known-bugs/stress/fixed/F50-large-fleet-passes-memory.py` peaked at 2,137 MiB in one run.
