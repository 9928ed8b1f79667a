# N234: after a stale control log, some alerts never end at webhooks

State: open

**Found by** an independent tester (a model).

**How it showed.** Of 12 convoys that started while the trusted copy was down, 6 got no end, at the service's endpoint or a tenant's. The tenant's `lost_slices` was 0.

**Cause.** By reading: the webhook's memory and triage's state go back with the control log. A tenant's page drops the losses.

**Fix.** None has been tried.

**Test.** `tests/known-bugs/open/N234-*.py`.
