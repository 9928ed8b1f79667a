# F149: a rolling restart does not stop at a mistyped `history_store`

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator2/typo_passes_rolling_restart.py`.

**How it showed.** All three nodes were restarted with a wrong prefix within 2 s, each time with the cluster whole. Then every object was listed as lost.

**Cause.** Only a leader looked at the store, and a restarted node is whole long before it leads.

**Fix.** After a start each copy of a log asks the store for the length of its newest object, and has the problem "checking the object store" until then. If the object is missing, the copy asks the other holders, as for any missed object, before that problem goes.

**Test.** `a_node_that_restarts_with_the_wrong_store_is_never_whole`, in `simulation/compaction/lost.rs`.

**Cost.** One request for each log at a start. While the store is down, a restarted node reports that too, and not only the leaders.
