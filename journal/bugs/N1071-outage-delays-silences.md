# N1071: a large outage delayed silences by far more than five minutes

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** 6,000 watched trucks were silent for 15 minutes. Their alerts came up to 920 s after the last fix, and 816 raised none.

**Cause.** Only 100 of an outage's silences were raised in a slice, which the manual did not say. A truck that was back before its turn was excused.

**Fix.** That limit is gone.

**Cost.** All of a lasting outage's alerts come within a few slices, as those of a plan's `dark_s_max` already did.

**Test.** `an_outage_of_thousands_*` in `triage/tests/guard/silences.rs`, which failed first.
