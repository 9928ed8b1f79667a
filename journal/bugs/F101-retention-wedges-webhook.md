# F101: retention stops a webhook, which shows no problem

State: fixed

**Found by** an independent tester (a model), on connectors, with the script `connectors/retention-wedges-webhook.py`.

**How it showed.** A receiver came back after retention had passed its endpoint, and got no new alert. `problem` was null and `lost_slices` 0.

**Cause.** The endpoint skipped ahead only when the feed was not found. The node still served the events from memory, so it was their groups that were not found, and that only restarted the task.

**Fix.** Whatever is not found, the endpoint asks how far retention has come, and skips to there.

**Test.** `an_endpoint_that_retention_has_passed_goes_on_and_is_told_of_later_ends`, in `api/tests/http/catching_up.rs`.

**Cost.** None.
