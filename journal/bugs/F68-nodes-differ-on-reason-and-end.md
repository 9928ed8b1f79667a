# F68: nodes differ on an episode's reason, and on when a parked convoy ended

State: fixed

**Found by** an independent tester (a model), on dispatch: the scripts `dispatch/episode-reason-differs-by-node.py` and
`dispatch/parked-convoy-end-differs-by-node.py`.

**How it showed.** One node gave a halt's reason as `moving`. A node that built its list late gave a convoy's end 24 minutes
before the feed did.

**Cause.** A board that saw only an episode's end kept that event as its start. And an alert that had lapsed was given the lapse
as its end, since nothing read further.

**Fix.** Neither is guessed any more: both are traced. See [an incident's whole life](../whole-lives.md).

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP: `a_long_episode_keeps_its_cause_and_its_state_when_it_ends` and
`a_convoy_that_ends_after_its_alert_has_lapsed_ends_when_the_feed_says`.

**Cost.** Reads of the past, as that entry says. An episode whose start has expired has no reason.
