# N341: with `time_format`, a tracker's request without a time is refused or dated 1970

State: fixed

**Found by** an independent tester (a model).

**How it showed.** `/v1/osmand?time_format=s&id=t&lat=50&lon=8` was `invalid`.

**Cause.** The arrival is put in as milliseconds, which N300's fix had read by the query's format.

**Fix.** The format holds only for a time that was sent. Empty values of the three new options are ignored, as before.

**Test.** `a_request_without_a_time_is_dated_now_whatever_the_format_of_times`, in `formats/tests/formats/alarms.rs`. The tester's script failed without the fix.

**Cost.** None.
