# N1186: an SOS is refused for up to a minute behind a backlog

State: fixed. Found by an independent tester (a model). [N1080](N1080-late-backlog-takes-timely-positions-place.md)'s fix had made it last so long; the preview refused for 2 to 5 s.

**How it shows.** Three nodes of 512 MiB hold 60% of their largest fleet. A backlog fills the late rows' room, and the returning vehicles take the fleet to 96%. An SOS with a late position then gets `deferred`, and one without GPS gets 503, until its shard's next checkpoint. Status says `no problems`.

**Cause,** as read. An alarm needs the unfiled bytes to be under twice `room_bytes` (`node/src/ingest/late.rs`), which [shrinks as the fleet grows](../late-backlog.md). Rows that were admitted before then exceed that, and `wants_checkpoint` does not fire.

**Fix.** An alarm may take the late rows' largest room and their present one together. The rest never fill more than the first, and an alarm that is kept beyond the present room asks for a checkpoint.

**A lead.** A split gives each shard less room, which may do the same. That has not been tried.

**Test.** [`stress/fixed/N1186-*.py`](../../tests/known-bugs/stress/fixed/N1186-sos-is-deferred-behind-a-backlog.py). Each SOS waited for 28 s or more, and now for none.
