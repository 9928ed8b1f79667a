# N169: after a `take-over` without the store, erasures leave fixes in the bucket in silence

State: fixed

**Found by** an independent tester (a model), with the script `take-over-without-store-leaves-erased-fixes.py`.

**How it showed.** A restore took over before `history_store` was set. The store was turned on, and an erasure ended with all 17 objects still there and no warning.

**Cause.** A node without a store found no rivals, so the order took over nothing. Only a drill warned of fixes that it had left.

**Fix.** The order is refused if a log lists objects and its leader has no store. A backup that lists none cannot know of a store. So a shard that has erasures,
and took over without the store, looks there for its ancestors' objects, and status asks for the order again.

**Test.** `a_takeover_needs_the_store_that_the_backup_refers_to` and `a_store_that_is_set_after_the_takeover_has_status_ask_for_another`,
in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** Without the store, only `--without-lease` starts the webhooks of such a restore.
