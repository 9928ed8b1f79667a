# N456: a node whose machine has slept refuses good fixes for good

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** One of three machines was suspended for 35 s, or its VM was paused. All 20 fixes that its node read on waking got `invalid`, as ahead of the clock.

**Cause.** A node carries its readings of other clocks forward on the monotonic clock, which had stood still. So the old readings looked fresh, and outvoted even a right clock of its own.

**Fix** (`confirm_ms` in `node/src/ingest/ahead.rs`). Before it refuses a fix as ahead, a gateway reads the voters' clocks anew. Unless a majority bear out its time, the fix gets `retry`.
The boot clock would not do, since it stands too in a paused VM.

**Test.** `a_node_that_has_slept_refuses_no_good_fix`, seen to fail, and `a_silent_peer_does_not_delay_a_refusal`, in `node/tests/simulation/ahead.rs`.

**Cost.** A request with a fix that is too far ahead takes one more round trip to the nearest majority, or up to 3 s if there is none. Other requests take no longer.

**The same mistake elsewhere** is [N457](N457-woken-node-goes-by-its-old-time.md).
