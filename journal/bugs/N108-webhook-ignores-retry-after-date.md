# N108: a webhook ignores a `Retry-After` that is a date

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A receiver asked for 60 s by date, and got six tries in 5 s.

**Cause.** Only the form in seconds was parsed.

**Fix.** `httpdate` reads the other form. The limit of five minutes holds for both.

**Test.** `tests/known-bugs/client/fixed/N108-webhook-ignores-retry-after-date.py`, which failed before the fix.
