# F239: the webhooks of an old backup cannot be stopped before its cluster runs

State: fixed

**Found by** an independent tester (a model), who was checking the fix of [F202](F202-wrong-clock-spoils-mutes.md), with the script `record3/old-restore-cannot-stop-webhooks.py`. It was never released.

**How it showed.** A backup of over 7 days was restored, so the cluster had no time until `trust-clock`. Deleting a webhook got 503, and `trust-clock` also starts the deliveries.

**Cause.** F202's fix made every write of dispatch wait for the cluster's time, also those that store it only in the log's entry.

**Fix.** Webhooks do not wait (`dispatch/src/console/writes.rs`), and the refusal points to `convoy status`.

**Test.** `a_node_that_has_only_its_own_clock_stores_no_time`, in `api/tests/http/dispatch.rs`.

**Cost.** Such a change is entered in the log under the node's own time.
