# F354: three trucks that are jammed at one turn excuse each other

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** They were driven 18 km over unknown streets and stood in a field, with no alert in 4 runs of 6.

**Cause.** Their own three trails ended at the turn, which made it a place where trips usually end.

**Fix,** from cluster version 2. For a truck that comes back on a street that nobody drives, trips that only faded are no call, unless others start there.

**Test.** `trucks_that_are_jammed_at_one_turn_do_not_make_it_a_place_to_call` in `routes/tests/routes/silence.rs`.

**Cost.** A truck can get a false detour if it calls where all trackers are switched off and wake far away, and goes on by a street that nobody has driven. That is [F560](F560-switched-off-trucks-make-no-call.md). On a known street, such trucks still excuse each other.
