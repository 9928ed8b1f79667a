# F351: the end of a piece of a trip excuses a jammed truck

State: partly fixed

**Found by** an independent tester (a model), who tried to break the fixes of [F198](F198-long-gap-hides-a-detour.md) and [F220](F220-halted-trucks-still-excused.md).

**How it showed.** The only customer is 60 km away, and the first trips were learned in pieces. A gap of 7 minutes hid the detour in 7 runs of 10.

**Cause.** Three pieces that end in one tile were taken for a usual call.

**Fix,** from cluster version 2. That of [F354](F354-jammed-trucks-excuse-each-other.md).

**Test.** That of F354. A story of pieces that we wrote passed without the fix too, and was dropped.

**What remains.** The tester's script still misses the detour in 3 runs of 6. With 40 more trips in its history it misses none. Presumably the scattered pieces keep the origin from having habits until then, so that its trips are not kept.
