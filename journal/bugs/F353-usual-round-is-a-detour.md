# F353: a truck on its usual round gets a false detour after a gap

State: fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** A truck had no signal from one town, along a motorway and through a call, to the next town. It got a detour and a halt in 10 runs of 10. The fix of F198 brought this in.

**Cause.** Its reach was reckoned from the speeds at the two ends of the gap.

**Fix,** from cluster version 2. The reach goes by the quickest road on the way to the call. For a truck that comes back on a known street it is at least 30 m/s, since the way on is not searched.

**Test.** `a_round_that_is_quicker_out_of_sight_than_at_either_end_raises_nothing` in `routes/tests/routes/silence.rs`.

**Cost.** More gaps leave time for a call. With `--gap-s 420`, this and the fixes of F350 to F357 took the detours found from 227 to 224 of 389, on Andorra's roads from 158 to 126 of 344, and in a dense fleet from 17 to 12 of 62.
