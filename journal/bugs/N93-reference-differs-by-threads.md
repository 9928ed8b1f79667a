# N93: `reference` differs from `scan`, and by `--threads`

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With one late row near a file's end and 16 threads, convoys started later, under other IDs, and warnings were missing.

**Cause.** The late row's time closes slices beyond the last one to report. The final `close(last)` was then taken for a call from before the warm-up, which forgets fixes.
Slices that were waiting to be clustered together, one for each thread, still needed those fixes to confirm groups and to warn.

**Fix.** Fixes are forgotten there only while no slice waits. The other place that forgets already looks at the waiting slices.

**Test.** `a_late_row_at_the_end_changes_nothing_on_any_count_of_threads`, in `cli/tests/reference.rs`.
