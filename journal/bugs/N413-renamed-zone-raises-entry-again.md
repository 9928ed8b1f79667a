# N413: renaming a forbidden zone raises a second `entry`

State: fixed

**Found by** an independent tester (a model). It came with the crossings between fixes (K47).

**How it showed.** Twenty trucks crossed a zone, which was then renamed. The six that had just left it were raised again.

**Cause.** The note that a truck has left a zone had only the zone's name. Under the new one, the old crossing among its last fixes passed for a new one.

**Fix.** The note has a place too, as an open visit has. It counts for a zone that holds that place, once the old name no longer does.

**Test.** `renaming_a_zone_that_has_just_been_crossed_raises_no_second_entry`, which failed before.

**Cost.** A guard's stored row has that place. Release 0.6.0's rows have no such notes, and are read as before.
