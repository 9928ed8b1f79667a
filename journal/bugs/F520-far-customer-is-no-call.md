# F520: a young depot's trucks raise false detours after a call at a far customer

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F520-far-customer-is-no-call.py`. It was a regression from the fix of [F351](F351-pieces-count-as-customers.md), and was never released.

**How it showed.** A new depot had a near customer, and one 32 km away. Ten trucks switched off at the far one, and woke two minutes into their next trip. Six got a detour.

**Cause.** The long trips had been learned in pieces, so the short ones alone gave the origin habits, and the lost trip was kept. But no flow led from the origin to the far customer, so no call was found there.
With only far trips, the flow of the trucks that were switched off showed no sign of a call, which is [F560](F560-switched-off-trucks-make-no-call.md).

**Fix,** from cluster version 2. If only its whole trips give an origin habits, a lost trip is kept only if it was last on the road of one of those habits (`is_bound_for_a_usual_end` in `routes/src/look/silence.rs`).

**Test.** `a_call_at_a_customer_that_only_pieces_have_reached_is_no_detour` in `routes/tests/routes/silence.rs`.

**Cost.** On a road that only pieces have driven, a long gap hides a detour, as it did before F351. F560 has the figures.

**Limit.** A truck that is lost on the road to a near customer is still not excused by a call at a far one that only pieces have reached.
