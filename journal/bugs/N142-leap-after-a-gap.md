# N142: a leap just after a gap raises nothing

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Of 240 parked trucks with a heartbeat of two minutes that woke up 30 km away, 146 raised `leap`. It came with [judging every fix](../judging-every-fix.md), and was in no release.

**Cause.** Every first fix after a gap was taken for a wild one if the next could not follow it.

**Fix.** That fix is doubted only if the next can be reached from before the gap, and it is not itself about where the earlier course leads (`track.rs`, `is_expected`). Trusting a fix that lies where the gap began would not do: a tracker may leave a tunnel with the position at which it went in.

**Test.** `a_leap_is_raised_although_the_fix_before_it_followed_a_gap`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** None measured. If a truck turned or set off within the gap, and then leaps no further than it could have driven in it, the first fix is still taken for the wild one.
