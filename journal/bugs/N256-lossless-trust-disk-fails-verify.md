# N256: on three nodes, a `trust-disk` that loses nothing makes `verify` fail

State: fixed. The new IDs remain, as [W4](W4-untouched-groups-get-new-ids.md).

**Found by** an independent tester (a model). It came with the fix of [N200](N200-slices-published-twice.md).

**How it showed.** The trusted copy had every position. An open convoy ended as `silent` and started under a new ID, and `convoy verify` failed at that slice.

**Cause.** Such a copy cannot know that it has missed nothing, so the groups always restart. The reference knew no restart.

**Fix.** `verify` reads the restarts from the feed's `group_restarts`, and names them. The reference ends and starts its groups in the same slices, so every event is still compared.

At first it went by `groups_restarted`, which is only the latest restart that a page has reached. So it still failed if two restarts shared a page, or in the slice between the ends and the starts.

**Tests.** `tests/known-bugs/cluster/fixed/N256-*.py`, which was an expected failure. It also passed with 30 convoys on four shards.
`restarts_are_found_that_share_a_page_…` in `cli/src/commands/verify.rs`. The script's scene with two losses in a row failed before the second fix, and passes now.

**Cost.** `verify` reads one more page. After a loss of disks, pages have one more field.
