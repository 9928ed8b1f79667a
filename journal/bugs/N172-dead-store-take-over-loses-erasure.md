# N172: after a `take-over` with a dead store, erasures do not bind a restore on new machines

State: fixed

**Found by** an independent tester (a model), with the script `dead-store-take-over-loses-erasure.py`.

**How it showed.** The store came back, the order was not repeated, and a truck was erased. A restore without `journal/` had the truck again.

**Cause.** Nothing told the store of that takeover, so the restore took the cluster for a drill.

**Fix.** Before an erasure counts as done, its shard names the owner in the store's journal of the control log. Restores read that one.
The shard's own journal would not do: the original repeats what owners have there, and no lease has shown it to be gone.

**Test.** `an_erasure_after_a_takeover_with_a_dead_store_binds_later_restores_and_no_running_original`,
in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** One more listing for each such shard every 30 s, until the order is repeated.
