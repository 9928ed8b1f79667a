# F521: reported trips count as pieces, so a new customer is no usual call

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F521-new-customer-is-no-call.py`. It was a regression from the fix of [F351](F351-pieces-count-as-customers.md), and was never released.

**How it showed.** Four trucks had stood at a new customer's, and had been reported. The next switched off there, woke two minutes into its next trip, and got a detour, in 8 runs of 8.

**Cause.** Reported trips and first pieces leave the same mark at their origin, and both were left out of the search for a call.

**Fix,** from cluster version 2. The search takes every habit of the origin again, as it did before F351. The fix of [F354](F354-jammed-trucks-excuse-each-other.md) keeps a piece's end from excusing a street that nobody drives.

**Test.** `a_call_at_a_new_customer_whose_first_trips_were_reported_is_no_detour` in `routes/tests/routes/silence.rs`.

**Cost.** Three pieces that end at one place can excuse a truck that comes back on a known street. [F560](F560-switched-off-trucks-make-no-call.md) has the figures.
