# N232: `--first-slice` needs more than the manual's 360 s

State: kept, as a stated break

**Found by** an independent tester (a model).

**How it showed.** With 360 s of earlier fixes and a lingering group, `scan` failed, and `reference` left out an end and a start.

**Cause.** Since [G8's fix](G8-short-break-gives-a-new-id.md), a group may last have been found 26 slices earlier.

**Fix.** The manual and the changelog say 540 s. No shorter input can tell how long such a group has lingered.

**Test.** `verify_passes_the_truth_and_names_a_lie` fixes the length of the warm-up.
