# N147: one fix just over a fence raises an entry

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Of 120 trucks that drove 15 m outside a forbidden zone with one fix 40 to 60 m off, 10 raised `entry`. It came with [judging every fix](../judging-every-fix.md), and was in no release.

**Cause.** Its neighbours bore a fix out up to 60 m from their line, but it counted as inside from a depth of 20 m.

**Fix.** For a fix in the zone, the nearest point of that line must be in the zone too (`crossing.rs`).

**Test.** `a_fix_that_is_thrown_just_over_a_fence_is_no_entry`, in `triage/tests/guard/rough_tracks.rs`. It was seen to fail.

**Cost.** A swerve into a zone that only one fix shows raises nothing.
