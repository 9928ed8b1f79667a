# F104: after retention has passed it, a webhook is not sent the ends of alerts that it was told of

State: fixed

**Found by** an independent tester (a model), on connectors, with the script `connectors/retention-forgets-told-alerts.py`.

**How it showed.** A convoy ended outside the filter's zone after the endpoint had caught up, and no end came.

**Cause.** Skipping cleared the memory.

**Fix.** The memory is carried as for a moved cursor ([K19](K19-held-events-limit.md)). Episodes and silences are known to be open from their later assessments, among the next 5,000.

**Test.** `an_endpoint_that_retention_has_passed_goes_on_and_is_told_of_later_ends`, in `api/tests/http/catching_up.rs`. It has groups only.

**Cost.** None. An end that retention has itself deleted is still lost, and counted.
