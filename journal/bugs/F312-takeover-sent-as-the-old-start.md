# F312: a held convoy that watched trucks take over is sent without them

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `takeover.py`.

**How it showed.** With triage late, a live endpoint with `min_priority` was sent the old `group.started`, which names none of the watched trucks. One that was behind was sent the `group.changed` that does.

**Cause.** Only triage knows that a convoy which an endpoint was not told of has been taken over. If it said so after the endpoint had judged that change, the start stayed held, and was released.

**Fix.** When an assessment names a later raising, the endpoint holds that slice's event instead (`Runner::follow_raisings`).

**Test.** `a_held_convoy_is_sent_as_its_takeover_however_late_triage_tells_of_that`, in `api/tests/http/catching_up.rs`.

**Cost.** One read of the feed for each slice with such takeovers.

**A lead that did not repeat.** In a tester's random runs, a convoy that grew into a crowd twice had one more message than raisings that were seen in New. Three scripted crowds had one for each.
Those runs also acknowledge at random, and an action in the slice of a raising counts for it even if it came just before. That may be the cause, and has not been shown.
