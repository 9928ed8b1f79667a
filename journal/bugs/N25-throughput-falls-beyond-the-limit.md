# N25: beyond the fleet's limit, a cluster saves less than just below it

State: open. The fix of `260ebc48` was undone: with it, `slow-loss` twice stalled ingest for over 3 s, against 1.2 s without. Its code is in [a patch](../experiments/slack-and-intake.patch).

**Found by** the developers (models), with `scripts/bench-capacity.py backlog`. [An earlier entry](refusals-starve-on-a-slow-core.md#beyond-the-fleets-limit) has how it showed, and a failed attempt.

**Cause.** Two are suspected. A slow shard's queue grew with batches that their gateways had given up. And refused fixes return as late ones, whose trickle is bounded in rows under way but not in rate.

**Fix.** The first is [removed](F221-swamped-slower-after-a-restart.md#slices-queued-behind-the-flood). The second has not been tried, and the benchmark has not been run again.

**Test.** `open_n25_late_fixes_take_little_of_a_gateway_that_refuses_timely_ones` shows the second cause, and not the loss of throughput itself.

**Cost.** None so far.
