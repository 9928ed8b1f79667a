# N105: webhook start without end

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A webhook that asks for standing groups or crowds gets no end for one whose kind has changed.

**Cause, by reading.** `tell` in `dispatch/src/webhooks/policy.rs` remembers no start that is not an alert, so the end is filtered as a new event.

**Expected failure.** `tests/known-bugs/open/N105-webhook-start-without-end.py`.
