# N395: while most clocks are back, a fix without a time is stored in the past

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** All clocks stepped back an hour. An OsmAnd request with a time got 503, as promised. One without got a final 200, and was kept as a late fix an hour early.
An SOS without a time was dated likewise. An export whose `until` had passed got 200, and later rows were dated into its window.
In its first moments, a node with a fast clock dated an SOS without a time an hour ahead.

**Cause.** Such rows were dated by `now_ms`, which follows clocks that go back, and is the node's own clock until it has been told the time. Exports were checked only against clocks that had gone ahead.

**Fix.** One `Arrival`, in `api/src/ingest/alarms.rs`, dates these rows. It waits for the cluster's time. While the clocks are back before a published close, it takes the time that the cluster has measured
(`measured_ahead_of` in `node/src/base/holdover.rs`). The fix then gets `retry`, like one with a time. Its alarm is stored at once, with its position, since some trackers never retry.
An export whose `until` lies between that close and the measured time gets 503.

**Ruled out.** Refusing the SOS would hold it for as long as the clocks are back. The shard's stamp stands still meanwhile, so dating by that would make a second press a repeat.

**Tests.** `tests/known-bugs/cluster/fixed/N395-*.py`, which first showed it. `clocks_that_are_back_before_a_close_*` in `node/tests/simulation/clocks.rs`, and the two tests marked N395 in `api/tests/http/own_clock.rs`.
Each was seen to fail without the fix.

**Cost.** Clocks that were fast and are corrected look the same as right ones that go wrong. If the node's kernel vouches for its clock, the clocks are believed. Otherwise an alarm without a time is dated ahead by the step, until they pass the close.
An alarm without a time gets `retry`, after 3 s, from a node that has heard no coordinator since its start. Clocks that stay back are followed once they pass the close, as slow clocks are.
