# F140: of four trucks that are hijacked a minute apart, one or two raise nothing

State: fixed

**Found by** an independent tester (a model), who tried to break the fix of F30.

**How it showed.** Four trucks leave 60 s apart, go 7 km off every known road, and stand together. On five seeds of five, one or two have no event. At 15 s apart all do. 0.4.0 misses them too.

**Cause.** The first truck is reported for its route, and the others pass for traffic round a closure, which they cannot yet be told from. That leaves their halts. But the fix of
[F30](F30-trucks-excuse-each-other.md) let a halt excuse others two minutes after its alert, as a jam's report and as a stop in the model. Any truck that came over two minutes after the first was too late.

**Fix** (`routes/src/look/mod.rs`). The timer is gone. A halt excuses others once it has ended, since until then nobody knows that it was harmless. It reports a jam only if the vehicle stood on its
company's road. And an excused truck that is then reported for a halt counts as reported for its way, so two such trips are no precedent for it.

**Test.** `a_halt_that_still_lasts_excuses_nobody` in `routes/tests/routes/crowds.rs`, for trucks 60, 150 and 400 s apart, on their road and off it. The tester's script passes on all five seeds.

**Cost.** A standstill on a quiet road raises up to four alerts before the fifth vehicle makes it a queue, or the first moves on. We reran all of the manual's accuracy tables, whose seeds
nothing here was tuned on. Two figures moved: precision fell from 52.2 to 51.9% in the dense fleet's second hour, and from 98.1 to 98.0% on Andorra's roads.

**What the input cannot tell.** A halt also ends after an hour, or in 5 minutes of silence, and is then learned: otherwise a new customer's yard, where trackers are switched off, would never become usual.
