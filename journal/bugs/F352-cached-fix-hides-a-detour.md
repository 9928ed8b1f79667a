# F352: one cached fix at the end of a gap hides a detour

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** A tracker woke 6 km off the route and first repeated its last position. There was no alert in 10 runs of 10.

**Cause.** The lost trip was dropped at the first sighting, though that had no sound fixes.

**Fix,** from cluster version 2. It is kept until there are some.

**Test.** `a_cached_position_at_the_end_of_a_gap_hides_no_detour` in `routes/tests/routes/silence.rs`.

**Limit.** A tracker that repeats its last position for a whole look seems not to have moved, and starts a new trip.
