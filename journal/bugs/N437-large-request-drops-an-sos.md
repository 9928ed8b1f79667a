# N437: a tracker's request that was too large dropped its SOS unsaid

State: fixed

**Found by** a developer (a model), reading the fix of [N360](N360-bad-option-drops-an-sos.md).

**How it showed.** A query of over 8 KiB or a body of over 1 MiB got a final 200. Its alarm was not stored, and no `alarm_lost` said so. A body with broken or unknown packing lost the query's alarm too.

**Cause.** They were refused unread. The search of an unread body also stopped at its first key `alarm`, which in a batch may be empty.

**Fix** (`api/src/ingest/trackers.rs`). The query is always read, and its alarm is stored. So are those of a body that is small enough to be read with it. Any other body is searched, and its alarms are `alarm_lost`.

**Test.** `the_alarm_of_a_request_that_is_too_large_*`, in `api/tests/http/tracker_paths.rs`. Each of its cases with an alarm was seen to fail without the fix.

**Cost.** A tracker's body of up to 16 MiB is received before it is refused, as one of `/v1/positions` is. The alarms in a larger one, or in one that cannot be unpacked, stay unknown.
