# N315: a told SOS never ended if its vehicle was erased before the close

State: fixed

**Found by** an independent tester (a model), with a script on the real program.

**How it showed.** The webhook got no end, the feed no event, and two of three nodes answered 404.

**Cause.** The early message relied on its slice to raise the same alert, but the erasure had taken the row.

**Fix.** The slice is given the alerts that have been told, also by an earlier coordinator, and raises those that it does not find itself.

**Test.** `an_alert_that_was_told_is_raised_and_ends_*`, in `triage/tests/corpus/alarms.rs`.

**Cost.** A new coordinator reads one more record.
