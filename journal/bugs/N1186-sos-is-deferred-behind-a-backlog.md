# N1186: an SOS is refused for up to a minute behind a backlog

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** Three nodes of 512 MiB hold 60% of their largest fleet. A backlog fills the late rows' room, and the returning vehicles take the fleet to 96%. An SOS with a late position then gets `deferred`, and one without GPS gets 503, until its shard's next checkpoint. Status says `no problems`.

**Cause,** as read. An alarm needs the unfiled bytes to be under twice `room_bytes` (`node/src/ingest/late.rs`), which [shrinks as the fleet grows](../late-backlog.md). Rows that were admitted before then exceed that, and `wants_checkpoint` does not fire.

**To try.** Count the alarms' bytes apart, and let a deferred alarm ask for a checkpoint.

**Test.** [`stress/N1186-sos-is-deferred-behind-a-backlog.py`](../../tests/known-bugs/stress/N1186-sos-is-deferred-behind-a-backlog.py), which is run by hand.
