# N200: a stale last copy publishes slices a second time

State: partly fixed

**Found by** a developer (a model), while fixing [L2](L2-stale-control-log-never-resumes.md).

**How it showed.** In the simulation of three nodes, the last copy had missed slices. After `trust-disk` it published them again, from fewer positions. The same indexes and message IDs then named other events.

**Cause.** All its logs were equally stale, so none noticed a gap.

**Fix.** If no shard has kept its majority, all slices up to the present are numbered anew. So no receiver drops a new end as a repeat. `verify` allows for that.

**Test.** `a_slice_that_is_published_twice_uses_no_index_twice`. It was seen to fail without the fix.

**Cost.** Those slices are renumbered, and count in `lost_slices`, also if the copy had missed nothing. It cannot know.

**What is left.**

- A reader whose cursor had passed those slices is not told, and must fetch the groups again: `open_n200_…` in `simulation/lost_logs.rs`. A restart of the groups would tell it, but would also change every ID when nothing was lost.
- An alert that began in slices which the control log has lost gets no end at a webhook, unless an event partition has it. The log that knew of the message is gone.
