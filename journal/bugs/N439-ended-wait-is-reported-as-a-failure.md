# N439: on a restored cluster, `take-over --without-lease` ends the wait for the store, but fails

State: fixed

**Found by** an independent tester (a model). It came with the fix of [N254](N254-trust-disk-with-a-dead-store.md), and was never released.

**How it showed.** A restore had taken over, and later went on from one disk while its store was down. The order let tokens and reads in again, but exited with 1 and the store's error.

**Cause.** The order took every restored cluster to have objects left to take over.

**Fix.** Each log says whether it owns its objects. If all do, the order succeeds. If not, it still fails, and says that the wait has ended and what is left.
A drill's order fails as before, and says that its webhooks have started.

**Test.** `the_order_that_ends_a_restored_last_copys_wait_…` in `simulation/compaction/restored.rs`, seen to fail.

**Cost.** None.
