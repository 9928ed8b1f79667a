# N38: on a quiet shard, an erased vehicle's earlier positions are stored again

State: fixed

**Found by** an independent tester (a model), with the script `admin/erased-vehicles-backlog-is-kept.py`.

**How it showed.** A tracker was offline for five minutes and was erased. 41 of the 46 rows of its backlog were answered `kept`. 2 of 2 runs.

**Cause.** An erasure's bound was just after the shard's last fix. That suffices for what is stored, but late fixes are refused by the same
bound. A shard that never had a fix logged nothing.

**Fix.** The bound is also after the present, as a majority of the shard's clocks have it. That replaces the special cases for expired and restored shards.

**Test.** `an_erasure_goes_by_the_time_of_its_order_on_a_quiet_or_empty_shard`, in `node/tests/simulation/compaction/kept.rs`, seen to fail without the fix.

**Cost.** On a quiet cluster, `verify` skips the slices up to the order, and not only those up to the last fix.
