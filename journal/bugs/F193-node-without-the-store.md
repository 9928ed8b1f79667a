# F193: a node without its cluster's `history_store` passes for whole

State: fixed

**Found by** a tester (a model), as a lead, and shown by another with the tester's script `operator2/no_store_is_whole.py`.

**How it showed.** A node that was started without the setting had no problem in status. But exports through it failed on older history, and the logs that it led uploaded and deleted no objects.

**Cause.** The task that looks after the store ended at once if there was none.

**Fix.** It stays, and reports a problem while one of the node's logs has objects. Until the first upload nothing shows that the cluster has a store, and nothing depends on it.

**Test.** `a_node_that_lacks_its_clusters_store_says_so`, in `simulation/compaction/lost.rs`.

**Cost.** None.
