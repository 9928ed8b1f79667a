# F209: a typo in one node's `history_store` stops all uploads in silence

State: fixed

**Found by** an independent tester (a model), on the fixes to the core: the tester's script `corefix2/typo-stops-uploads-silently.py`.

**How it showed.** One of three nodes had a wrong prefix, or no store. An hour after the first upload no history had left the disks, and status had no problem.

**Cause.** A regression from the fix of [F192](F192-store-cannot-be-turned-on.md), never released. An upload waits until every holder finds it, and said nothing, so as not to stop a rolling restart.
The other checks of a node's store look only at listed objects, and none was ever listed.

**Fix.** The leader names each holder that its upload waits for. That is a warning, like work that waits for room: it shows in status and in the metric of problems, but `status --wait` passes and backups are taken.
A full problem would bring F192 back, since a node that has not had its turn yet looks just like one that was forgotten.

**Test.** `an_upload_that_waits_for_a_node_with_the_wrong_store_is_a_warning`, in `simulation/compaction/lost.rs`. F192's test now lets warnings pass between the restarts, as `status --wait` does, and still allows none at the end.

**Cost.** The warning also shows while a store is being turned on. It waits for cluster version 2, since the `status` of 0.4.0 would stop the upgrade for it.
