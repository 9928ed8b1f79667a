# N99: a fleet with long IDs is admitted, and then doubles a node's memory

State: fixed

**Found by** an independent tester (a model), with the script `load/long-ids-pass-memory.py`.

**How it showed.** 1.3 million vehicles in yards of ten took a node of 1 GiB to 973 MiB with IDs of 16 bytes, to 1,257 MiB with 36, and to 2,250 MiB with 128.

**Cause.** A vehicle was reckoned at 600 bytes whatever its ID. One of over 24 bytes lies on the heap, and groups and events copy it several times.

**Fix.** A shard sums the lengths of such IDs, and eight times that comes off its room. The tester's figures give 8.0 copies at 128 bytes, and 6.4 at 36.

**Test.** `long_ids_count_against_the_room_for_vehicles_until_they_are_gone`, in `node/tests/simulation/full.rs`. It was seen to fail without the fix.
In the tester's script the node takes 543,000 vehicles, and peaks at 1,006 MiB.

**Cost.** A node has room for 32% fewer vehicles with UUIDs, and 63% fewer with IDs of 128 bytes, even if few of them are in groups.

**What was not tried.** IDs whose copies share their bytes. That would lift the cost, and changes a type that every stage uses.
