# H11: an export waited a minute for a lost shard

State: fixed

**Found by** a developer (a model), while fixing N3.

**How it showed.** An export that was under way when a shard lost most of its disks waited 60 s, and broke off without the reason.

**Cause.** Only an export's start looked for logs that need an order.

**Fix.** Its waits for a leader end 3 s after the topology shows that loss, and name the log and the orders. It still breaks off, since it cannot be whole.
While the lost nodes are only silent, it waits as before: they may be restarting.

**Test.** `an_export_under_way_names_a_lost_log_without_a_long_wait`. It was seen to fail with a first fix, which missed the wait for the shard map.

**Cost.** None.
