# F35: the upgrade from 0.3.0 left route episodes open for ever

State: fixed

**Found by** an independent tester (a model), as an operator, with the script `operator/upgrade-episodes.py`.

**How it showed.** The nodes were stopped just after a slice's alerts. Most episodes that had started in that slice never ended.

**Cause.** A slice is published before its change to the trips is stored. If the cluster stops in between, it runs the slice again, and assumed that the events would be the same. The new release had other rules.

**Fix** (`trips/assessment/abide.rs`). When a slice is run again, the coordinator sends each source its published route and pace events. A vehicle whose look gives others misses that look, and has its episodes set to
those that were published. This does not ask why the runs differ, so it also covers F21 and F36. The events follow the fields of the `Commit` stage, where a node of 0.4.0 ignores them. They could not wait for
cluster version 2, since the slice in question is the first that the new release runs.

**Test.** `a_slice_that_is_run_again_by_other_rules_keeps_its_published_episodes`, in `routes/tests/routes/upgrade.rs`. One scorer publishes and another, with an empty model, stores, by turns.

**Cost.** After a failover, the coordinator decodes one slice's events.

**What remains.** An episode that an earlier upgrade to 0.4.0 has left open stays open: the trips have no record of it.
