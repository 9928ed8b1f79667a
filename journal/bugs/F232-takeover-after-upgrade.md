# F232: the takeover of a standing alert that was sent under 0.4.0 is not sent

State: fixed

**Found by** an independent tester (a model), with the script `clientfix2/takeover-after-upgrade-not-sent.py`. It was a gap in the fix of [F142](F142-takeover-while-not-a-convoy.md).

**How it showed.** A gathering was sent and resolved before the upgrade, and strangers joined it afterwards. It was New again in the list, and the endpoint got nothing.

**Cause.** Release 0.4.0 did not record when it told an endpoint of an alert. Without that, every later raising was taken for the one that had been sent.

**Fix.** Such an alert counts as told in the slice that the endpoint had reached when its memory was loaded.

**Test.** The second half of `a_convoy_that_strangers_make_a_moving_crowd_is_sent_again_once`, in `api/tests/http/catching_up.rs`.

**Cost.** A concern that 0.4.0 sent just before it stopped may be repeated once, under the same `webhook-id`.
