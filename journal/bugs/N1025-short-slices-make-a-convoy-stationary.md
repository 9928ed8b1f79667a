# N1025: short slices made a convoy stationary

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** With `slice_ms=2000`, five trucks at 30 km/h were a `stationary` group, and were raised three minutes late.

**Cause.** A segment was moving from 20 m, whatever the slice's length.

**Fix.** Scaling that to 4 m would have noise move parked trucks. So in a slice of under 10 s, a segment is also moving if its end is as far from its mean as 2 m/s would take it. The mean lies 15 or 35 s back.
Longer slices are as they were, and so call a slower vehicle moving. A shard takes this rule up with its edition, so that a slice that is run again after an upgrade gives the same events.

**Test.** `a_convoy_is_moving_and_parked_trucks_are_not_*` in `detect/tests/stories.rs`.
