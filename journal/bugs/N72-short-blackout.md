# N72: a blackout up to 45 s over its limit raises nothing

State: fixed

**Found by** an independent tester (a model).

**How it showed.** 160 s under a limit of 120, and 105 s under 60, gave no event.

**Cause.** A gap was never a breach once a later fix was in view, and the view reaches 45 s past the slice. A limit of 60 s was also taken for 65.

**Fix.** Each gap is measured, at the slice's end and at the fix that closes it. The cluster's own outages are taken off: see [judging every fix](../judging-every-fix.md).

**Test.** `each_blackout_over_the_limit_is_raised_and_ends`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules. There it fails at N67's story, which comes first. `the_time_in_which_the_cluster_is_down_is_no_blackout` holds the other side.

**Cost.** Such an alert can come when the truck already reports again.
