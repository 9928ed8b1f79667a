# L2: a stale control log never resumed

State: fixed, as [going back](../going-back.md) tells. What follows is from before that.

**Found by** a reviewer (a model), by reading. An independent tester (a model) showed it on 0.6.0.

**How it showed.** After `trust-disk` on a control log that was slices behind, no alert was published again. One that had missed an order took no other, and stayed on one disk.

**Cause.** Everything took the control log for the newest source. The survey rejected shards that were ahead. Nodes kept their newer topology, on which the log accepted no change.
By reading, they also kept zones, tags, boards and route models that the log had lost, since they know those by a version or a slice alone.

**Fix.** It is in `control/rejoin.rs`.

- A leader whose voters are a minority of the log's placement has lost a majority. It runs no slice and changes no topology until most holders of every log have told it theirs. It adopts the newest, under a version that begins a new *era*.
- Nodes drop their rules, board and tail of the feed when the era changes.
- A survey that finds a shard ahead logs `Rejoin`. The slices between are given up and [numbered anew](W3-lost-partition-leaves-ghost-groups.md), and the groups restart. Other nodes fetch the whole route model.

| option | fault |
|---|---|
| Only skip the slices, as an [earlier patch](../experiments/lost-partition-and-crossed-zone.patch) did | The topology stays stuck. It also drops the shards' next slice, with all their clusters. |
| Adopt a newer topology whenever a heartbeat shows one (not built) | The log may have passed that version by then. Its own topology would tell a moved shard's only holders to discard it. |

**Test.** `a_stale_control_log_publishes_and_takes_orders_again` in `simulation/lost_logs.rs`, and `a_node_forgets_the_tags_that_the_control_log_has_lost` in dispatch. Each was seen to fail with its part of the fix turned off. The first also passed on 40 more seeds, with gaps of 0.3 to 45 s.
The tester's two scripts failed before it, and passed three times of three with it. No test compares the route models afterwards.

**Cost.** The control log's checkpoint has version 9. The log waits for most nodes of every other log, which alerts need anyway. See also [N200](N200-slices-published-twice.md).

**What is left.** A control log with no copy cannot start empty: `open_l2_…` in `simulation/lost_logs.rs`. No fix has been tried.
