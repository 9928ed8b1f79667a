# N67: with late fixes, `dark` never ends and hides the next blackout

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With fixes 40 s late, the alert was open after ten minutes of steady reports.

**Cause.** Its end needed a fix from after the slice's end.

**Fix.** It ends once the last two fixes and the slice's end are each within the limit of the one before. See [judging every fix](../judging-every-fix.md).

**Test.** `each_blackout_over_the_limit_is_raised_and_ends`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** It ends up to one report later for a prompt tracker.
