# N370: a restore deletes history that a later `retain` has said to keep

State: partly fixed

**Found by** a developer (a model), by reading, and then shown on the real programs.

**How it showed.** `retain 10min`, a backup, `retain forever`, a restore. The backup's fix was deleted minutes later. With the backup after the second order it stayed.

**Cause.** The periods are in the control log, which a restore takes back.

**Fix.** The order is written to the journals, with its slice. A restored control log takes the longest period that was ordered since its backup, for fixes and for alerts.
A shorter one is not repeated, on purpose: it may be the mistake that the restore is to undo, and the operator can give it again.

**Tests.** `tests/known-bugs/cluster/fixed/N370-*.py`, seen to fail, and `a_restore_takes_a_longer_period_…` in `simulation/compaction/restored.rs`.

**Cost.** A new name in `journal/`, which 0.6.0 ignores, and a new call, 138. `retain` waits up to 2 s for a silent node or store.

**Limits.** The journals are read once, so that a later order stands. On new machines whose store is down or not set, the backup's period holds, as it does for an order on 0.6.0.
A stale control log still loses the orders that it has missed.
A restore also forgets one that an earlier drill gave before `take-over`: `tests/known-bugs/open/N370-*.py`.
