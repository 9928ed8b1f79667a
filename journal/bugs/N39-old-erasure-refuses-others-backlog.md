# N39: an erasure on 0.5.0 makes the upgraded cluster refuse other vehicles' late positions

State: fixed

**Found by** an independent tester (a model), with the script `admin/old-erasure-refuses-others-backlog.py`.

**How it showed.** After ten erasures on 0.5.0 and the upgrade, 112 of 200 other vehicles' late positions got `too_old`. 2 of 2 runs.

**Cause.** That release's catalog keeps only the latest bound of its finished erasures, so it was applied to every vehicle of the shard.

**Fix.** The log of actions had each order before it was carried out. A leader whose shard has such a bound from the past week reads those entries
once, and refuses only their vehicles (`ingest/unnamed.rs`). Nothing new is stored, since the need ends within a week.

**Test.** `an_erasure_by_an_earlier_release_rules_out_only_its_own_vehicle`, in `node/src/ingest/late.rs`, seen to fail without the fix. It replaces
a test that asserted the fault. Only the script covers the reading of the log.

**Cost.** The first such rows on each node get `deferred` while it reads. If the retention for alerts is under a week and has deleted
entries, or a file of the log is lost, rows from that time are still `too_old`, since nothing says whose erasure it was.
