# T15: behind a small window, one stuck shard slows the whole MQTT bridge

State: open. No fix has been tried.

**Found by** the developers (models), and listed by the review of 0.6.0.

**How it shows.** If the broker sends only 32 messages ahead, other shards' positions fall behind and become late.

**Cause.** Each stuck message holds its place for 2 s before it is spooled, so only 16 of them pass in a second.
To spool at once would move acknowledged messages to [one disk](../one-sender.md) in every failover.

**Expected failure.** `open_t15_*`.
