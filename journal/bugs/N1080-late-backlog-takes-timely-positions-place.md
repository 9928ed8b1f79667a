# N1080: a late backlog takes the memory and the place of timely positions

State: fixed for memory and alerts. At 8M vehicles from plain senders, one run still had 118,086 timely fixes late, for a cause that is not known. Found by an independent tester (a model).

**How it showed.** A quarter of 8M vehicles came back from 150 s out of reach. Nodes went from 2.8 to 6.4 GiB, and refused timely positions.
With plain HTTP senders, 74M timely fixes ended late, and alerts took 47 s.

**Cause.** Late rows asked for a checkpoint of every shard in every slice. Those queued at a low priority, and each held an old version of its shard.
Gateways also held a plain sender's connections while its late rows waited, and sent deferred rows the timely way again at each try.

**Fix and cost.** See [the decision](../late-backlog.md). Late rows are paced by an account of what each copy still has to do for them, and a large fleet takes no early checkpoints.

**Tests.** `node/tests/simulation/full/backlog.rs`, the unit tests of `base/account.rs`, `ingest/late_lane.rs` and `api/src/ingest/deferrals.rs`, and the scenario `late-backlog`.
Memory and alerts at full size are for `scripts/bench-capacity.py late`.
