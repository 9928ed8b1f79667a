# F356: a wait that everyone makes is reported as fast

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** All trucks waited 150 to 200 s at a gate, and 25 of 300 got `fast` there. 0.4.0 has it too.

**Cause.** The model learns the whole wait, but only 60 s of a vehicle's own counted.

**Fix,** from cluster version 2. More of it counts, up to the usual time for the move.

**Test.** `a_wait_that_everyone_makes_is_not_fast` in `routes/tests/routes/learning.rs`.

**Cost.** No row of the manual's accuracy tables moved.
