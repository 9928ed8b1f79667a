# N43: a control log that was seconds behind stopped all alerts

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** After `trust-disk` on a control log that had every published slice, no alert was published again.

**Cause.** It had missed the settling of the last slice. The shards had advanced, and the survey rejects shards that are ahead.

**Fix.** That of [L2](L2-stale-control-log-never-resumes.md). No published slice is lacking here, so the groups keep their IDs.

**Test.** As for L2. The tester's script failed before the fix, and passed three times of three with it.

**Cost.** The route model lacks one slice's lesson. The next slice is numbered anew, since a lost copy may have published it with other route events.
