# N384: `alerts --after` with Unix seconds prints nothing

State: fixed

**Found by** an independent tester (a model), as a lead, and confirmed on the real programs.

**How it showed.** It printed nothing, and exited with 0.

**Cause.** The number is a valid cursor, of a slice that is centuries away.

**Fix.** The command fails and says why, if the slice could be the Unix seconds of this century, and is half as large again as the latest. A cursor that is somewhat ahead still works, and the API is unchanged.

**Test.** `unix_seconds_are_not_taken_for_a_slice`, in `cli/tests/alerts.rs`. It was seen to fail without the fix.
