# N96: routes are missed at the 180th meridian

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** None of 10 trucks that turned round just past the meridian got both its alerts.

**Cause.** A trip keeps its fork and passed points as 16 bits of each coordinate. The globe is no whole number of their periods round, so a point across the meridian was read 2.4 degrees off.

**Fix.** Such a point always comes out beyond 180 degrees, so it is known, and is corrected as it is read, from cluster version 4. Writing points from the anchor's side was drafted, but would have changed what stored trips mean.

**Test.** `a_u_turn_is_reported_wherever_the_180th_meridian_crosses_its_road`, in `routes/tests/routes/trackers.rs`, seen to fail. The script gives 10 of 10.

**Cost.** None.
