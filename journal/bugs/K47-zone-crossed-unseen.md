# K47: trucks cross a small forbidden zone without an `entry`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 15 of 30 trucks with 30 s trackers crossed a zone of 1 km unseen, and so did 8 of 20 with 1 s trackers at one of 150 m.

**Cause.** Only the two fixes around each slice's end were looked at, and both had to be inside.

**Fix.** It begins with [judging every fix](../judging-every-fix.md). A truck has entered if two fixes in a row are 20 m inside, or all are inside for 10 s.
One fix inside, or a leg through the zone, counts if other fixes bear it out: it lies between its neighbours, or where the two on one side of it lead.
A leg counts only if no way round fits its time, at a tenth over the truck's speed or at 60 km/h (`guard/crossing.rs`).

**Test.** `crossing_a_forbidden_zone_is_an_entry_with_or_without_a_fix_inside`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules. `driving_past_or_round_a_forbidden_zone_is_none` and `one_wild_fix_breaks_no_rule` hold the other side.

**Cost.** A slow tracker's row is saved while it heads for such a zone. A crossing with no fix inside stays unseen if the zone is under 60 m across, or could have been driven round in that time.

**Not built.** Counting every leg that meets the zone. A 30 s leg cuts 200 m off a corner, so each truck that drives round a forbidden block would be raised.
