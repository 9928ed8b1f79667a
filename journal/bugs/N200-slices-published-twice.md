# N200: a stale last copy publishes slices a second time

State: fixed by [the reset in the feed](../reset-in-the-feed.md). What follows is from before that.

**Found by** a developer (a model), while fixing [L2](L2-stale-control-log-never-resumes.md).

**How it showed.** In the simulation of three nodes, the last copy had missed slices. After `trust-disk` it published them again, from fewer positions. The same indexes and message IDs then named other events.

**Cause.** All its logs were equally stale, so none noticed a gap.

**Fix.** If no shard has kept its majority, all slices up to the present are numbered anew. So no receiver drops a new end as a repeat. `verify` allows for that.

After those slices the groups restart. So a reader that had passed them gets `groups_restarted`, and a webhook [`groups.restarted`](N234-stale-control-log-alerts-never-end.md).

**Tests.** `a_slice_that_is_published_twice_uses_no_index_twice`, and `a_reader_that_has_passed_slices_…`, which was an expected failure.

**Cost.** Those slices are renumbered and count in `lost_slices`, and open groups get new IDs, also if the copy had missed nothing. It cannot know.
Until the restart, such a reader can get an end or a change of a group whose start it has passed.
