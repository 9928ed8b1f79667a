# F195: with a damaged object, a restart keeps the cluster from being whole for ten minutes

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator2/damaged_object_doubt_lasts.py`.

**How it showed.** The nodes were started 3 s apart. The first said "cannot ask the others" long after they were up, and backups were refused.

**Cause.** A regression from the fix of F122. A question that got no answer rested as long as a verdict, which for a damaged object is ten minutes, since checking it means reading it.

**Fix.** It is put again after 10 s, once every holder is heard and the cluster version allows it. While a holder is down nothing more is read.

**Test.** `a_cluster_with_a_damaged_object_is_whole_soon_after_a_staggered_start`, in `simulation/compaction/lost.rs`.

**Cost.** While a holder is up but cannot reach the store, the others read a damaged object every 10 s.
