# N1022: a convoy that drove on after a break was hidden

State: fixed. Found by an independent tester (a model), on a cluster. Release 0.6.1 does not have it.

**How it showed.** Twelve trucks pulled in and switched off, and eleven drove on. They were reported 700 s late, or never if their trip ended first.

**Cause.** With no witness, the rule held back a set that had driven before its cut and was over a quarter of it. So the more drove on, the longer they were hidden.

**Fix.** [The largest piece of a part of at most 50 is a group](../one-share-a-vehicle.md). The eleven are reported in the slice that completes their three minutes.

**Test.** `those_of_a_convoy_that_drive_on_*` in `reference/tests/outages.rs`.
