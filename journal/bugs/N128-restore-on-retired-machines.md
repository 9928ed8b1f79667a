# N128: a restore undoes an erasure that was ordered after the backup's holders were removed

State: partly fixed

**Found by** an independent tester (a model), with the script `restore-on-retired-machines-undoes-erasure.py`.

**How it showed.** Three of six machines had the erasure in their journal. The fix was in the export again, with no warning. 3 of 3 runs.

**Cause.** Only the backup's holders were asked, and their journals vouch for a time in which they were retired.

**Fix.** Until the takeover, each shard also reads the journal of every other node, as it joins.

**Test.** `a_restore_repeats_an_erasure_that_only_a_node_which_joins_later_knows_of`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** Two calls for each shard and node. The erased fixes can be read until such a node has joined. Without a store, and if none joins before the takeover,
they stay, with no warning: a retired machine's journal still vouches for itself.
