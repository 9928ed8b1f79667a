# N210: an open `leap` hides a second one

State: fixed

**Found by** an independent tester (a model), by reading.

**How it showed.** A truck leapt 90 km, and 200 s later another 60. One alert was raised.

**Cause.** One field held both the step that had yet to last and the leap that had.

**Fix.** They are kept apart, and each leap raises its own alert, up to eight. A leap back raises none. They end together.

**Test.** `an_open_leap_hides_no_second_one_and_the_leap_back_is_none`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** A truck can have several open `leap` alerts.
