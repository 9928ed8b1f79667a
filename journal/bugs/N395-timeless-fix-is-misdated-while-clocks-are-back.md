# N395: while most clocks are back, a fix without a time is stored in the past

State: open

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** All clocks stepped back an hour. An OsmAnd request with a time got 503, as promised. One without got a final 200, and was kept as a late fix an hour early.
An SOS without a time is dated likewise.

**Cause.** `api/src/ingest/trackers.rs` and `alarms.rs` date such rows by `now_ms`, which follows a majority of clocks that go back. Only fixes that seem ahead are checked against the published close.

**Fix.** None has been built. Having `learn_time` fail then would also stop erasures and the console's writes, and refuse whole requests whose rows have times.
The refusal must be of the timeless rows alone, and the readers fill in the time before ingest sees them.

**Test.** `tests/known-bugs/open/N395-*.py`, an expected failure.

**Leads, without scripts.** In that state an export whose `until` has passed gets 200, and later rows are dated into its window.
`alarms.rs` does not wait for the cluster's time, so in its first moments a node with a fast clock dated timeless SOS rows an hour ahead, in 2 of 32 restarts.
