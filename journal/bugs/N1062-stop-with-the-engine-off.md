# N1062: a stop with the engine off raised nothing

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** A truck whose plan allows stops of five minutes stood for twenty in a depot that was none of its stop zones. Its tracker went off with the engine. Nothing was raised.

**Cause.** `stop` needed a fix from the place after the limit. `dark` stands in only in a lonely place, or with its own limit.

**Fix.** A truck that falls silent while it is not driving stands where it was last heard (`Guard::unheard_stop`). It need not have been seen to stand for 30 s, since drivers switch off sooner.
The cluster's own outages do not count, nor does the time before its guard began.

**Cost.** A halt just before a dead spot that outlasts the limit raises `stop`. A plan with both limits now raises `stop` and `dark` for one such stop.
Leaving it to `dark` would miss a stop that is heard for half of its length, and silent for the rest.

**Tests.** `a_stop_is_raised_by_its_length_*` in `triage/tests/guard/thefts.rs`, in which 1,184 of 1,500 were wrong before; `*_makes_no_stop_of_a_short_halt`; `the_stop_of_a_truck_that_is_already_silent_*`.
