# N188: noise counts as a tail's turns

State: fixed

**Found by** an independent tester (a model), on the real program.

**How it showed.** With 12 m of noise and a fix each second, most cars that shared three turns were called tails.

**Cause.** A turn was 35 degrees between legs of 100 m, which such noise gives on a straight road.

**Fix.** A turn also needs a corner of its own in the track's simplified line. That line is within 60 m of the fixes, or seven times the median noise of a fast tracker. With 60 m alone, 31 of 40 were still raised at 5 s and 20 m.

**Test.** `noise_is_no_turn_of_a_tail`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** A jog of under 60 m is no turn. The towns' scores are in [the journal of tails](../tails-by-their-way.md).
