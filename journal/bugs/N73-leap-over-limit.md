# N73: a lasting leap over the limit raises nothing

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 3 km in 1 s, 3.5 km in 5 s and 5.5 km in 30 s gave no event.

**Cause.** The allowance grew during the 20 s of confirmation, so the leap counted as undone.

**Fix.** Until it is raised, only a fix that is nearer to the old place undoes it. The step back from a wild fix is no leap, and nor is the step from a tracker's first fix, or its first after a gap.

**Test.** `a_lasting_leap_over_the_limit_is_raised`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules. So was `one_wild_fix_breaks_no_rule`: a wild fix could raise `leap`.

**Cost.** A true leap right after such a first fix is missed.
