# F560: trucks that wake late after a call where all are switched off get false detours

State: partly fixed

**Found by** an independent tester (a model), on dispatch, as a lead, which a second model confirmed with `convoy scan`. It was the cost of the fix of [F354](F354-jammed-trucks-excuse-each-other.md), and was never released.

**How it showed.** Sixty trucks were switched off as they came to a customer, and woke about two minutes into a trip to a new place. In 8 runs, 15 of 480 got a detour from their first trip.

**Cause.** No truck had been seen to stand or start at the customer's. So it was taken for a turn at which several trucks had been jammed, and did not excuse a street that nobody drives.

**Fix,** from cluster version 2. Jammed trucks are cut off from the rest, which drive on. So a truck that fell silent where trips from its origin only fade has called there, unless a habit of that origin
leads past the place (`drives_past` in `routes/src/look/silence.rs`). None of the 480 now gets such a detour.

**Tests.** `a_call_where_all_trackers_are_switched_off_is_no_detour` in `routes/tests/routes/silence.rs`. `trucks_that_are_jammed_just_after_one_turn_do_not_make_it_a_place_to_call` guards the other side.

**Cost.** These are with `evaluate generated --preset routes --seed 9000 --seeds 8`, and with the fixes of [F520](F520-far-customer-is-no-call.md) and [F521](F521-new-customer-is-no-call.md). Without further options its output is as before.

| with | detours found, before and after | normal trips flagged, before and after |
|---|---|---|
| `--gap-s 420` | 238 and 237 of 389 | 0.11 and 0.10% |
| `--gap-s 420 --roads andorra.osm.pbf` | 118 and 117 of 344 | 0.51 and 0.51% |
| `--wake-s 150` | 344 and 344 of 389 | 0.54 and 0.54% |
| `--wake-s 150 --roads andorra.osm.pbf` | 306 and 306 of 344 | 2.01 and 2.01% |

**What is left.** A customer within 1 km of the road to another leaves the same trails as a turn at which trucks are jammed. A lost alert is worse than a false one, so that still raises a detour.
The expected failure is `a_call_on_the_way_to_another_customer_where_all_trackers_are_switched_off_is_no_detour`.

Of the 480, 6 are still flagged on their next trip, which begins where they wake. 0.4.0 flags 28 so.
