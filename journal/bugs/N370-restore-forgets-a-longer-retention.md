# N370: a restore deletes history that a later `retain` has said to keep

State: fixed, as [going back](../going-back.md) tells. What follows is from before that.

**Found by** a developer (a model), by reading, and then shown on the real programs.

**How it showed.** `retain 10min`, a backup, `retain forever`, a restore. The backup's fix was deleted minutes later. With the backup after the second order it stayed.

**Cause.** The periods are in the control log, which a restore takes back.

**Fix.** The order is written to the journals, with its slice. A restored control log takes the longest period that was ordered since its backup, for fixes and for alerts.
A shorter one is not repeated, on purpose: it may be the mistake that the restore is to undo, and the operator can give it again.

The first fix read the journals once, and left out drills. Now (`node/src/history/periods.rs`):

- An earlier drill's order counts if it is on the restore's machines. A drill on other machines binds nobody, since it may run beside its original.
- A period is weighed whenever it is heard: from a store that was down or not set, or from a node that joins later.
- Each is weighed once, and written down as such. That also hands a drill's order on to later restores. None is weighed after the restore's own order for that kind.
- While the store may hide an order, no time counts towards retention. Otherwise the history would be gone before the order was heard.

**Tests.** Both `tests/known-bugs/cluster/fixed/N370-*.py`. In `simulation/compaction/restored.rs`: `a_restore_takes_a_longer_period_…` (two), `a_drills_longer_period_…` and `nothing_expires_before_a_restore_…`. All were seen to fail.

**Cost.** Two new names in `journal/`, which 0.6.0 ignores, and a new call, 138. `retain` waits up to 2 s for a silent node or store, and so does a restore that has a period to weigh.
History is kept longer by the time that a restore has waited for its store, unless `trust-clock` is given afterwards.

**Limits.** Without the store or any machine that took the order, the backup's period holds ([N128](N128-restore-on-retired-machines.md)), as it does for an order on 0.6.0.
It also holds until a late node joins, or until a store is set that the backup does not refer to. A stale control log still loses the orders that it has missed, as the runbook says.

**What is left.** An independent tester (a model) found four gaps. N473 and N474 tell of two. No fix has been tried for the others, which have expected failures in `tests/known-bugs/open/`.

- `N370-period-ordered-before-catching-up-is-forgotten.py`. Monday's backup is restored, and gets `retain forever` before it has caught up. A restore of Tuesday's backup forgets that order, and deletes by the shorter period.
  The order is dated by Monday's slice, and `Fork::unweighed_periods` drops periods from before the backup. A period of a timeline that is no ancestor of the backup should count whatever its slice.
- `N370-order-just-after-a-restore-is-overridden.py`. A period that is ordered in a restore's first moment is confirmed, and then replaced by a longer one from the journals (2 of about 300 restores). Nothing is deleted, and status shows the period.
  `weigh_periods` looks for the restore's own order only in the journal, which gets it after the log. The control log's state should record that it has had an order since the fork.

**A race in the scripts.** Both fixed scripts had a period of 12 s of real time, while their backup may be tried for 20 s. So the fix could expire before the scene was set.
The period is now 72 s, and they wait as long beyond it as before.
