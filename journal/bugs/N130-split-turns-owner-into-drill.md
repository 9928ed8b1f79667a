# N130: a restore that has taken over is called a drill once it gets an event partition

State: fixed

**Found by** an independent tester (a model), with the script `split-turns-owner-back-into-drill.py`.

**How it showed.** After a takeover and a split to 24 shards, status said "restored as a drill". 3 of 3 runs.

**Cause.** A new partition's log began as any restored log does, and status went by any log.

**Fix.** A new partition takes the control log's standing. Status and webhooks go by the control log alone.

**Test.** `no_log_that_begins_after_a_takeover_is_a_drill`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** None.
