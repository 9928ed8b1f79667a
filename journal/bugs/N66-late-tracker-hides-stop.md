# N66: a slow, late tracker raises no `stop`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** None of four watched trucks with 30 s trackers, 40 s late, was raised after 20 lonely minutes.

**Cause.** To have driven, a truck needed three fixes in one slice's evidence, and these had two.

**Fix.** The first place is remembered until the truck has left it, as part of [judging every fix](../judging-every-fix.md). One wild fix there does not count as driving.

**Test.** `a_lonely_stop_is_raised_unless_the_truck_has_never_driven`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** None of its own.
