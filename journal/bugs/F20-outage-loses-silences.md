# F20: a webhook whose receiver was down loses silences and held events

State: fixed

**Found by** three independent testers (models), with the scripts `dispatch/dead-endpoint-loses-silences.py`, `record/webhook-outage-loses-alerts.py` and `answers/outage-loses-priority-release.py`.

**How it showed.** After an outage of some minutes an endpoint had 2 of 7 messages, with no lag and no `lost_slices`.

**Cause.** The feed leaves out slices without events, and an endpoint that was behind looked for silences, concerns and releases only in the slices that it was given. A silence that it first saw as ended was dropped.

**Fix.** It also visits each slice that has an assessment, and every slice while it holds something. A silence whose start and end arrive together is sent as both. See [the design](../webhooks-judge-the-past.md).

**Test.** `an_endpoint_that_was_down_restarted_and_failed_over_gets_the_same_as_one_that_never_was`, in `api/tests/http/catching_up.rs`. It plays one story to four filters, each with a steady receiver and one that takes a single message after each failover.

**Cost.** Catching up takes a step for each slice while anything is held.
