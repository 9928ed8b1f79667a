# N133: in a restore whose store is down, a split stops all alerts

State: partly fixed

**Found by** an independent tester (a model), with the script `dead-store-and-split-stop-a-restore.py`.

**How it showed.** After `admin shards 4`, no slice was published until the store returned. 2 of 2 runs.

**Cause.** A handover passes erasures on, so it waits until both shards have replayed their journals. Its slice waits for it.

**Fix.** No handover is planned until its donors and receivers have replayed them.

**Test.** `a_split_waits_for_a_restores_dead_store_and_alerts_do_not`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** One call for each receiver. Two waits for a dead store remain: that of a handover which was pending in the backup, and that of late positions,
which cannot be held against erasures that are unknown. `open_N133_a_restores_dead_store_delays_no_late_position` shows the second.

An alarm of the last 45 s that has no position no longer waits with them, since a timely fix does not either: `a_restores_dead_store_delays_no_alarm_without_a_position`.
Older rows get `retry`. To keep them could undo an erasure.
