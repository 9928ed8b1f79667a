# N256: on three nodes, a `trust-disk` that loses nothing makes `verify` fail

State: open

**Found by** an independent tester (a model). It came with the fix of [N200](N200-slices-published-twice.md).

**How it showed.** The trusted copy had every position. An open convoy ended as `silent` and started under a new ID, and `convoy verify` failed at that slice.

**Cause.** Such a copy cannot know that it has missed nothing, so the groups always restart. The reference knows no restart.

**Fix.** None has been built. The reference would have to restart its groups in the same slice.
The fix of N200 stays, since without it readers and webhooks keep groups open for ever, unnoticed.

**Test.** `tests/known-bugs/open/N256-*.py`, an expected failure.
