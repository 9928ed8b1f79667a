# F311: a webhook that is far ahead of triage loses the end of a silence

State: fixed

**Found by** an independent tester (a model), on dispatch, as a lead. A test with a scripted service showed it. It has not been shown on a real cluster.

**Cause.** An endpoint dropped any assessment whose slice was 18 behind its own, taking it for one that had been replaced. The last one of an alert never is.

**Fix.** An assessment's age counts from its [turn](F254-late-endpoint-differs-after-a-failover.md) (`dispatch/src/webhooks/assessed.rs`).

**Test.** `a_silence_has_its_end_sent_although_the_endpoint_is_far_ahead_of_triage`, in `api/tests/http/catching_up.rs`.

**Cost.** None. An endpoint that starts again before that turn still misses the assessment if it is filed under an hour that ended over 18 slices before.

**A lead that is no fault.** A silent truck that is unwatched and watched again has no alert any more. The manual says that unwatching ends it, and a vehicle is followed from when it is watched.
