# N145: a wild fix just before a gap raises a leap

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With a fix 2.5 to 6 km ahead and then a gap of 130 s, 96 of 120 honest trucks raised `leap`. It came with [judging every fix](../judging-every-fix.md), and was in no release.

**Cause.** A leap was dropped only if the next fix lay nearer to its start than to its end. In the gap the truck had driven on towards the wild fix.

**Fix.** A leap that has not yet lasted is also dropped if the fix after a gap of over 40 s can be reached from its start at 250 km/h.

**Test.** `a_wild_fix_on_either_side_of_a_gap_is_no_leap`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** A true leap raises nothing if the tracker goes dark within 20 s, for long enough to have driven there. The same holds in 0.6.0.
