# F357: the seventh truck in a new yard is a halt again

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** Trucks 1 to 3 were reported at a new yard, 4 to 6 were not, and the seventh was. The fix of F220 brought this in.

**Cause.** The stranded vehicles of all origins were compared with the stops of its own origin alone.

**Fix,** from cluster version 2. They are compared with all stops there.

**Test.** `trucks_that_stay_in_a_new_yard_are_counted_whatever_their_origin` in `routes/tests/routes/crowds.rs`.

**Cost.** Within about 300 m of a place where other trips start or end, stranded trucks excuse the next as they did before F220.
