# F210: the end of a gathering that is judged late reaches a webhook out of order

State: fixed

**Found by** the fault scenario `history`, and by an independent tester (a model) with the script `corefix2/late-gathering-ends-out-of-order.py`. It was a regression from the fix of [K18](K18-limits-drop-alerts.md), and was never released.

**How it showed.** A `group.ended` with an `index` came after later events, and had no `released`.

**Cause.** It was sent with the verdict, as an ordinary event. It was also made from the group as it had stood, so it could differ from the feed's event of the same ID. No fault scenario had been run on that fix before it was merged.

**Fix.** The assessment carries the feed's own event and the last members, and the message is marked as released. Sending it without an `index` was considered and dropped: an endpoint that takes all standing groups would get two ends with different IDs.

**Test.** `a_gathering_that_ended_without_a_coordinator_is_sent_once_with_its_end`, in `api/tests/http/catching_up.rs`, and the scenario.

**Cost.** Such an assessment names its members twice.
