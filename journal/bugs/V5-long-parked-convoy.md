# V5: Resolve and Reopen on a long-parked convoy never reach Search

State: fixed

**Found by** an independent tester (a model), on the console, in a browser.

**How it showed.** Its page said Resolved and Search said Acknowledged. Reopen put it in Standing.

**Cause.** A board turned a handled alert back into a plain standing group an hour after its lapse. Later actions were then
entered under hours that Search did not read for it.

**Fix.** A group that has been an alert stays one, closed, for as long as it is open, and Search joins the actions of its whole
life.

**Test.** `dispatch/src/board/tests/stories.rs`, over HTTP:
`a_convoy_that_has_parked_for_hours_is_resolved_and_reopened_everywhere`.

**Cost.** `alert` stays true for such a group. One that lapsed under a mute stays in Muted, and does not move to Standing.
