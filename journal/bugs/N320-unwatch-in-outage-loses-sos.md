# N320: a saved SOS is lost if its watch is removed while slices are held up

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Two of six nodes were paused, so one shard held up all slices. Watched trucks on the others sent an SOS, and a minute later their watch was removed. None was raised. Release 0.6.0 does the same.

**Cause.** A change pinned the old rules only for published slices. Those that had closed but were held up got the rules at the outage's end.

**Fix.** Rules are pinned through the last slice that has closed by the control log's stamp (`dispatch/src/triage/pins.rs`). While a cluster has no time, wrong clocks can put that stamp ahead, so a pin for a slice that has not closed is dropped.

**Test.** `slices_that_are_held_up_are_judged_by_the_tags_at_their_close` in `api/tests/http/triage.rs`. The test after it covers the wrong clocks.

**Cost.** One more question to the control log for each change. Pins take room there until an outage is over.
