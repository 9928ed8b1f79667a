# F170: a webhook misses a convoy's takeover if its assessment is late

State: fixed

**Found by** a developer (a model), as a gap in the fix of F16, and confirmed with a test.

**How it showed.** Five new trucks joined a convoy that the endpoint had not been told of, during a failover. The list raised it anew, and the endpoint got nothing.

**Cause.** Only triage knows the members of such a convoy as it was raised. The endpoint waited 250 ms for that slice's assessment, and then judged the change for good.

**Fix.** Such a change is held in doubt, and saved. The first assessment that covers it either releases it or drops it. Waiting longer was considered, but a slow triage would then delay every other alert, and after a failover that slice gets no assessment at all.

**Test.** `a_takeover_is_sent_however_late_its_assessment_is_and_a_lesser_change_is_not`, in `api/tests/http/catching_up.rs`.

**Cost.** A record for up to a minute, for each changed convoy that passes the filter and was never sent. The late message has `released`. An endpoint with `every_change` is sent the change anyway, and has no such doubts.
