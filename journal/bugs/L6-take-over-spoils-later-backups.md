# L6: `take-over` deletes what the original uploaded after the backup, and does not stop when that returns

State: fixed

**Found by** the author of the takeover, who listed both as [left over](../erasure-outlasts-a-restore.md).

**How it showed.** By reading. Restoring an older backup by mistake, and taking over, destroyed the newer backups' objects.

**Cause.** That of [N35](N35-take-over-deletes-the-last-copy.md). Also, a sweep looked at the fence and the leases once, before all its deletions.

**Fix.** N35's refusal covers these objects. Each single deletion is preceded by a look at the fence and the leases.

**Test.** N35's, and `a_deletion_that_is_under_way_stops_when_the_original_returns` beside it. Both were seen to fail without the fix.

**Cost.** One short listing for each deleted object, and one read for each taken timeline. The one request that a log has in flight
when the original returns still lands. A later backup can still miss an object that the new owner has merged into one of its own, and
that history is then in the new owner.
