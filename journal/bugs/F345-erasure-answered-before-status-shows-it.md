# F345: an erasure is answered before status shows it

State: fixed

**Found by** an independent tester (a model), who was checking the fix of [F300](F300-erasure-leaves-inherited-objects.md), with the scripts `storefix/F345-erasing-is-not-shown-at-first.py` and `F345-loss.py`.

**How it showed.** For under a second after `admin erase`, status had no line `erasing`. A script that then deleted the inherited folder, as advised, lost history in 3 of 8 runs.

**Cause.** The order waited until status showed its bound, in any shard. An earlier erasure had as late a bound if no fix had come since.

**Fix.** It waits for its own shard's bound, and each erasure's is at least 1 ms later than the last (`node/src/history/erasure.rs`). No later fix is dated before a bound, so this erases nothing more.

**Test.** `status_shows_each_erasure_as_soon_as_it_is_answered`, in `simulation/compaction/waits.rs`, fails without the fix.

**Cost.** Each order waits for a heartbeat.
