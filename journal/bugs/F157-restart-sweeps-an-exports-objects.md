# F157: a leader's restart deletes the objects that a running export holds

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator2/restart_sweeps_exports_objects.py`.

**How it showed.** An erasure rewrote a shard's objects during a slow export, and the shard's leader was restarted. The export broke off.

**Cause.** An export's `Hold` only prolonged what a copy remembered as retired, and that is in memory. On disks the other holders hide this, but the bucket is shared.

**Fix.** A copy keeps the names of every `Hold`, and its sweep spares them. It deletes no object in its first 30 s, in which every export renews its hold. A sweep that spares one does not count as final, so an erasure waits for it.

Files on disks are still kept by memory alone. If all three holders restart during an export whose files have been merged, it fails visibly.

**Test.** `a_leader_that_restarts_keeps_the_objects_that_an_export_holds`, in `simulation/compaction/lost.rs`.

**Cost.** A leader that spares an object lists its folder every 2 s until it may delete it.
