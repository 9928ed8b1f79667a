# N98: one search around a fast tracker takes a node past its memory

State: fixed

**Found by** an independent tester (a model), with the script `load/nearby-copies-track-for-each-shard.py`.

**How it showed.** A search around a day of ten fixes a second, on 48 shards, took a node of 512 MiB to 1,640 MiB. The answer was 409, whatever the radius.

**Cause.** The whole track was cloned and encoded for all shards at once. The centre's own fixes also counted as near ones.

**Fix.** The track is read an hour at a time, and thinned to the search's step of a second. Calls that are under way carry at most 400,000 fixes in all. The centre's own fixes are passed over.

The same mistake was in two more places. Each shard had a limit on the fixes that it kept, but their node had none: scans now take turns within an eighth of its `memory`.
And the fixes of all vehicles that lie on several shards were fetched to one node at once: they come in rounds.

**Tests.** `a_long_track_is_on_its_way_to_few_shards_at_a_time`, in `node/tests/simulation/moves/nearby.rs`. It was seen to fail without the fix.
The tester's search is answered in 5 s, and no node passes 274 MiB.
Unit tests cover the thinning and the rounds. No test measures the scans' turns.

**Cost.** Around a tracker that is faster than one fix a second, distances can differ by what it swerves within a second. A node of 512 MiB with 12 shards scans one at a time.

**What is left.** An hour of one vehicle's fixes is read whole before it is thinned, as any track is.
