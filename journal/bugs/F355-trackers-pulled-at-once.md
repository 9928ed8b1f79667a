# F355: trucks that are switched off as they stop excuse a halt

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** Three trucks were switched off 15 s after they stopped in a field. A fourth stood there and raised nothing, in 6 runs of 6.

**Cause.** The third had no alert and no stop, so it was not counted as stranded, but its trip counted as precedent.

**Fix,** from cluster version 2. A trip that ends unseen among stranded vehicles is stranded too.

**Test.** `a_truck_whose_tracker_is_switched_off_excuses_no_halt_beside_it` in `routes/tests/routes/crowds.rs`.
