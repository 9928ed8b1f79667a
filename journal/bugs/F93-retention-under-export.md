# F93: retention deletes files under a slow export

State: fixed

**Found by** an independent tester (a model), with the script `leads/retention_under_slow_export.py`.

**How it showed.** A client paused, a period was set meanwhile, and the export broke off. The node's log called the file lost.

**Cause.** An export held only files that had been merged away.

**Fix.** Holding deleted files by name would not do. The log expires its own recent files, and shards are listed one after another, so the later ones would come out short in silence.
An export now takes a lease on all its shards at the start (`node/src/history/lease.rs`), and a shard's leader logs no expiry beyond it. The lease ends with the export, or a minute after its node's last word.

An export leaves out files that have wholly expired, even if they are still on disk. Otherwise each lease would cover what the one before had kept, and overlapping exports would stop retention for good.

A leader whose disk is nearly full ignores leases, so `retain` still frees room, and the export then breaks off. Leases need cluster version 2.

**Test.** `retention_waits_for_an_export_that_is_under_way_and_no_longer`, in `node/tests/simulation/compaction/waits.rs`.

**Cost.** Fixes outlast their period for as long as an export runs. Each export makes two more calls to every holder, and one more every 20 s.
