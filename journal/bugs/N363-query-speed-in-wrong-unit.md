# N363: a JSON body changed the unit of a query's speed

State: fixed

**Found by** an independent tester (a model), as a lead.

**How it showed.** OsmAnd's `speed=10` was stored as 10 m/s, and not as 10 knots, if the body was `{}`.

**Cause.** The unit went by the type of the body.

**Fix.** It goes by where the speed was given (`formats/src/trackers.rs`).

**Test.** `a_speed_is_in_knots_in_the_query_*`, in `formats/tests/formats/trackers.rs`, was seen to fail without the fix.

**Cost.** None.
