# N128: a restore undoes an erasure that was ordered after the backup's holders were removed

State: fixed, as far as the input allows.

**Found by** an independent tester (a model), with the script `restore-on-retired-machines-undoes-erasure.py`.

**How it showed.** Three of six machines had the erasure in their journal. The fix was in the export again, with no warning. 3 of 3 runs.

**Cause.** Only the backup's holders were asked, and their journals vouch for a time in which they were retired.

**Fix.** Until the takeover, each shard also reads the journal of every other node, as it joins.

**Test.** `a_restore_repeats_an_erasure_that_only_a_node_which_joins_later_knows_of`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** Two calls for each shard and node. The erased fixes can be read until such a node has joined.

**Drained machines.** A node that gives up a shard while it is being drained now stops vouching for it. So a restore on such machines waits for the store, or warns:
`a_restore_on_machines_that_were_drained_since_…`. It also does so if they had missed nothing.

**An erasure that was under way (L7)** could be missing from the store. The order now writes it there before it answers, unless that takes over 2 s: `an_erasure_is_in_the_store_by_its_answer`.

**What no fix can reach.** Take machines that died after the backup, and no store. Their disks are the same whether their successors took an erasure or the cluster ended with them.
A restore on them cannot repeat it, and at first said nothing, since it would have to warn every time.

It now does. Every restore without a store warns until `take-over`, and `trust-disk` says the same in its answer. Waiting was weighed, but there is nothing to wait for.
The warning does not fail `status --wait`. `a_restore_without_a_store_warns_of_orders_that_its_machines_may_have_missed` was the expected failure.
