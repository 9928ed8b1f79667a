# N47: status miscounts erasures after a split or merge

State: fixed

**Found by** an independent tester (a model), with the script `admin/status-miscounts-erasures.py`.

**How it showed.** After six shards had merged into three, 12 erasures gave "erasing 16 vehicles".

**Cause.** Every shard that has held a vehicle erases it, and the line added up their orders.

**Fix.** Heartbeats carry a hash of each pending erasure's vehicle. The coordinator counts each once, in `vehicles_erasing`.

**Test.** `status_counts_a_vehicle_once_however_many_shards_and_orders_erase_it`, in `node/tests/simulation/compaction/kept.rs`, seen to fail without the fix.

**Cost.** About 9 bytes in a heartbeat for each pending erasure.
