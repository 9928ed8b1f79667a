# N256: on three nodes, a `trust-disk` that loses nothing makes `verify` fail

State: fixed. The new IDs remain, as [W4](W4-untouched-groups-get-new-ids.md).

**Found by** an independent tester (a model). It came with the fix of [N200](N200-slices-published-twice.md).

**How it showed.** The trusted copy had every position. An open convoy ended as `silent` and started under a new ID, and `convoy verify` failed at that slice.

**Cause.** Such a copy cannot know that it has missed nothing, so the groups always restart. The reference knew no restart.

**Fix.** `verify` reads the restarts from the feed's `groups_restarted`, and names them. The reference ends and starts its groups in the same slices, so every event is still compared.

**Test.** `tests/known-bugs/cluster/fixed/N256-*.py`, which was an expected failure. It also passed with 30 convoys on four shards.

**Cost.** One more page, and after a restart one more pass over the feed's ends.

**Limits.** A page tells only of its latest restart, and only once that is published. So `verify` still fails if two restarts share a page, or during the one slice between the ends and the starts.
