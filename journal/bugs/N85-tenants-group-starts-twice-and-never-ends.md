# N85: tenants group starts twice and never ends

State: open. No fix has been tried.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A tenant's group can start twice under one ID, and its alert then never closes.

**Cause, by reading.** The tenants' feed repeats the service's logic, and lacks this case.

**Expected failure.** `tests/known-bugs/open/N85-tenants-group-starts-twice-and-never-ends.py`.
