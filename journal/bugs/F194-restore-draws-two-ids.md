# F194: a restore with a machine gone splits into two clusters

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator2/restore_draws_two_ids.py`.

**How it showed.** Two of three nodes were restored and given `trust-disk`. The first drew the restore's ID and crashed. The second drew another, and the two never formed a cluster.

**Cause.** The trust covered whoever was silent at the moment, also the node that had just been waited for. Survivors that could not reach each other did the same with no crash.

**Fix.** A node draws the ID only if most of the control log's holders answer, so two parts of a network cannot both. Without them no cluster could form anyway. And the trust does not cover a holder that the node has
heard since its start. If that one is lost after all, the problem says to restart the node and give the order again.

Deriving the ID from the folders' tickets lost: the survivors need not have seen the same ones.

**Test.** `two_survivors_that_lose_touch_do_not_restore_two_clusters`, in `simulation/timelines.rs`.

**Cost.** A lone survivor waits for a second holder, which may be empty, before it calls itself restored.
