# N86: lost file stops a tenants webhook

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A tenant's webhook stops at a lost file, and status does not say so.

**Cause, by reading.** The tenants' sender lacks the service's handling of lost files.

**Expected failure.** `tests/known-bugs/open/N86-lost-file-stops-a-tenants-webhook.py`.
