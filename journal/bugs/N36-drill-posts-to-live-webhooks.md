# N36: a drill posts false alerts to the live webhooks, under the live cluster's IDs

State: fixed

**Found by** independent testers (models), with the scripts `admin/drill-posts-to-live-webhooks.py` and `restore/drill-posts-to-tenants-webhooks.py`.

**How it showed.** A drill has no traffic, so it posted the end of all 10 open convoys, and a silence. One of those had the ID of a
live convoy's start, which the receiver dropped as a repeat. 3 of 3 runs.

**Cause.** Dispatch knew nothing of restores, and made IDs from the charter's, which a restore inherits.

**Fix.** `Service::descent` tells whether the cluster is a drill, and which timeline each slice comes from. Both senders wait until it
is no drill, and make their IDs from that answer. A backup notes its last slice, and a restore records that in its catalog. So an event from
before the backup keeps its ID, and is dropped as a repeat, while a later slice has the restore's. Status names the reason for the lag.

Deliveries then depend on an order that needs the object store. So if that is dead, `--without-lease` starts them without the objects.

**Test.** `a_restore_posts_nothing_until_it_takes_over_and_then_has_its_own_ids_for_later_slices`, in `cli/tests/processes/webhooks.rs`,
seen to fail without the fix. `a_dead_store_keeps_no_restore_a_drill` is in `node/tests/simulation/compaction/restored.rs`.

**Cost.** A real restore posts nothing until `take-over`, which takes 30 s with a store. A backup of 0.6.0 or earlier does not tell its
slice, so the messages that were under way when it was made come again with new IDs.
