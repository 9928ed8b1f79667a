# F171: a webhook with `min_priority` misses an alert that ends before it is assessed

State: fixed

**Found by** a developer (a model), from reading the code, and confirmed with a test.

**How it showed.** A watched convoy began and ended in slices that were published in one burst after a failover. The list showed it, and an endpoint that asked for its priority got nothing.

**Cause.** With no assessment the start had priority 0 and was held. The end dropped it, before the one assessment that such an alert gets was looked at.

**Fix.** Before an end drops a held alert that has had no assessment, the endpoint reads the closing one by its key, and sends the start if that passes. The end then follows as usual.

**Test.** `an_alert_that_ends_before_it_is_assessed_is_judged_by_its_priority`, in `api/tests/http/catching_up.rs`.

**Cost.** At such an end, an endpoint with `min_priority` waits for triage however long that takes.
