# F105: an open alert that is older than the retention is not sent when its hold lifts

State: fixed

**Found by** an independent tester (a model), on connectors, with the script `connectors/retention-drops-held-alert.py`.

**How it showed.** A member of a convoy of 23 minutes was watched, under a retention of 10. No start was sent.

**Cause.** A held event is only a place in the feed.

**Fix.** If that is gone, the event is made anew under its own `webhook-id`: a group's from its present members, and an episode's from a copy of its start, which the endpoint saves in a record of its own from cluster version 2 on.

**Tried and failed.** The first fix took an episode's start from the board. A board that was built after the deletion lacks it too, so a restart still lost the alert. That way remains for what was held before version 2.

**Tests.** `a_held_event_is_released_although_retention_has_deleted_it` and `a_held_episode_that_retention_has_deleted_is_released_after_a_restart`, in `api/tests/http/catching_up.rs`.

**Cost.** A group's message has the present members, and an empty `from`. Each held episode takes a record of about 200 bytes.
