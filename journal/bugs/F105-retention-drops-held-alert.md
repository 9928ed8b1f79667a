# F105: an open alert that is older than the retention is not sent when its hold lifts

State: partly fixed

**Found by** an independent tester (a model), on connectors, with the script `connectors/retention-drops-held-alert.py`.

**How it showed.** A member of a convoy of 23 minutes was watched, under a retention of 10. No start was sent.

**Cause.** A held event is only a place in the feed.

**Fix.** If that is gone, the event is made anew under its own `webhook-id`: a group's from its present members, and an episode's from the board. If the board lacks the episode's start too, as one built since may, it still only counts in `lost_slices`.

**Test.** `a_held_event_is_released_although_retention_has_deleted_it`, in `api/tests/http/catching_up.rs`. Episodes have no test.

**Cost.** Such a message has the present members, and an empty `from`.

**Expected failure.** `a_held_episode_that_retention_has_deleted_is_released_after_a_restart`, in the same file. Its first half, with no restart, does get the episode.
