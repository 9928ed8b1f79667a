# F121: a restore drill stops the live cluster

State: fixed

**Found by** an independent tester (a model), on the storage fixes: the tester's script `storage-fixes/drill_stops_production.py`. The fix of F1 brought it, and no release has it.

**How it showed.** An old backup was restored on retired machines, which had the live cluster's `seeds`. The live nodes then refused
every position until they were restarted, and advised the operator to empty their folders.

**Cause.** A coordinator claims its seeds with the time of its cluster's founding, and a cluster that is no older yields. A restore
inherits that time, so it tied with its original, and beat any cluster that was founded since the backup.

**Fix.** A restored cluster claims with the time of its restore. Each node notes when it was first in a cluster whose ID is not the
charter's. That is no earlier than the restore, and is taken to be after the founding whatever the clock says. The node that is
called still goes by its founding. So each side errs towards leaving the called cluster alone.

**What we did not do.** Letting the original win a tie would leave the cluster that was founded anew unprotected. Claiming only
members, or never claiming from a restore, would bring F1 back for retired seeds, or for every cluster that was once restored. And
a claim does not lapse: the younger cluster would take positions again whenever the older was out of reach.

**Test.** `simulation/timelines.rs`: `a_restore_drill_does_not_stop_the_live_cluster` failed on all four seeds before.
`a_restored_cluster_stops_one_that_its_emptied_seed_founds_later` guards what must remain.

**Cost.** One small note on the disk. Two restores of one backup no longer stop each other, and only list each other as a problem.
A restore still stops a cluster that is founded after it at its seeds' addresses, since that is just how F1 looks.
