# F70: a node answers 404 for the groups of a retained slice

State: fixed

This is the half of the bug that concerns groups.

**Found by** an independent tester (a model), on detection, with the script `detect/groups-404-after-retention.py`.

**How it showed.** A node that had been asked for the oldest slice refused the next oldest once retention had moved on. Other nodes answered.

**Cause.** It carried its cached roster forward through slices that had expired, and passed the feed's 404 on.

**Fix.** If the slices between have expired or are lost, it starts from the stored roster, as a node without a cache does.

**Test.** `the_groups_of_the_oldest_slice_are_found_as_retention_moves_on`, in `node/tests/simulation/compaction/waits.rs`.

**Cost.** None.
