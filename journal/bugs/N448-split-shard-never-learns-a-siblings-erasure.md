# N448: a split-off shard never repeats an earlier takeover's erasures, if the store was down as the restore began

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A second site restored a backup with one shard, took over, and erased 12 vehicles. The first site restored one with four shards while the store
was down, and took over once it was back. Seven of the 12 were exported for good.

**Cause.** Only a restore's first step read the control log's and the founders' journals in the store. Later a shard read just its own.

**Fix.** A shard reads them all whenever it follows the store, up to and during the takeover.

**Test.** `a_drill_repeats_the_erasure_of_another_owner_…` in `simulation/compaction/restored.rs`, seen to fail.

**Cost.** Until the takeover, each shard lists one more folder every 30 s, and the founders' too if another restore has taken over.
