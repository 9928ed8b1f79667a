# F247: a webhook that is behind a lost file stops, and names no problem

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch3/webhook-behind-a-lost-file.py`. 0.4.0 has it too.

**How it showed.** The endpoint was 154 slices behind, with no `problem`, and status said that it was "still delivering". The runbook tells the operator to give it the cursor that the refusal names, but no refusal was shown.

**Cause.** The runner logged the feed's refusal at debug level, and began again.

**Fix.** That refusal is the endpoint's `problem` (`dispatch/src/webhooks/runner.rs`). It still waits there, since skipping alerts is the operator's choice.

**Test.** `a_webhook_names_the_refusal_of_the_feed_as_its_problem`, in `api/tests/http/dispatch.rs`. Without the fix it at first hung and never failed:
the scripted feed refused without yielding, so the board's search past the loss kept the test's only thread. On a real node, by reading, that search ends at the latest slice, past which groups are not found.

**Cost.** None.
