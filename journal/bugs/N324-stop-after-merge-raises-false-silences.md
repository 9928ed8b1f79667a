# N324: a stop soon after shards merge raises honest trucks as silent

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Shards were merged, and all nodes stopped for three minutes. In about 40% of tries, watched trucks were then raised as silent, and `verify --triage` failed. Release 0.6.0 does the same.

**Cause.** To make the slices that it had missed look idle, the emptied shard moved its notes of arrivals to the next slice. Triage reads the same notes to learn whether the cluster took fixes, so a slice of the stop counted as heard.

**Fix.** `Shard::forget_until` passes over those slices itself, and leaves the notes alone.

**Test.** `a_shard_that_misses_slices_still_knows_in_which_it_saved_fixes` in `detect/src/shard/views.rs`.

**Cost.** None.
