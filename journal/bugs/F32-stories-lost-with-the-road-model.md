# F32: six route stories that 0.3.0 got right

State: fixed

This is also K12.

**Found by** us, in part: their tests were deleted or cut when the road model came (K12). An independent tester (a model), writing a customer's stories, showed six with the script `customer/routes-lost-since-0.3.0.py`.

| story | cause | fix | test, in `routes/tests/routes` |
|---|---|---|---|
| The third truck on a detour was not reported, though two had been. | Two trips made a precedent, reported or not. | The model notes where reported trips drove. Two of those count as one. | `a_detour_is_normal_only_once_it_is_a_habit`, as in 0.3.0 |
| A truck turned round on a road that trips come home by, and stood. | Its evidence just missed a threshold that other origins had raised, and a halt got no bits for the turn. | F18's rates, and turning back counts for a halt. | `a_vehicle_that_leaves_the_way_back_or_turns_round_on_it_is_reported`, as in 0.3.0 |
| Slow mornings hid a slow noon. | One mean for all hours. | [F31](F31-motorway-beside-a-street.md)'s pairs. | `a_pace_that_is_usual_at_one_hour_is_an_alert_at_another`, as in 0.3.0 |
| A truck left by another depot's road, and stood where nobody stops. | After 3 km only its new company judged the halt. | Its origin's trips still do. | `leaving_by_another_depots_road_does_not_excuse_a_halt_where_nobody_stops` |
| Creeping at 2 km/h was neither slow nor a halt. | A view that spanned under 100 m was taken for noise. | Fixes that lead the way of the move, at half its speed or more, are a move. | `creeping_is_slow_though_it_is_neither_a_halt_nor_a_drive` |
| Normal trucks on hairpins were on "a road that the fleet does not use". | A second pass through a cell lost its patches. | They are merged. | `a_road_with_hairpins_is_learned_whole` |

Each test fails under the first rules.

Two more came out on the way. `a_usual_way_back_is_no_detour_while_the_pair_is_young` had passed only because its own homeward trips raised the fleet's threshold. It now has a rule: turning
back adds nothing on a usual way home. And where all trackers fall silent at a customer, a truck that kept reporting there was a halt. `trips_that_only_fell_silent_do_not_make_history_thin` had been changed to expect that, and is as in 0.3.0 again.

**Cost.** A usual road that is falsely reported twice is now reported a third time. That is 7 of the 22 false alerts on the generator's plain traffic.

**Not put back.**

- A switch between two usual routes to one customer, and a halt where three trips have set out from. The tester judged neither wrong to a customer.
- A second usual road that is flagged after a few trips. Its first trip looks exactly like a detour: see [K13](K13-young-model.md).
- A road that only three trips came home by, all of which fell silent. We tried the old test, and it fails: trips from a new origin are learned in pieces, and a piece does not tie that road to the depot. The truck gets a detour.
