# N241: a tenant's group starts twice if its truck left before triage began

State: open

**Found by** an independent tester (a model).

**How it showed.** A truck left a convoy and returned, before its tenant's first request. The tenant's feed had two starts under one ID.

**Cause.** By reading: triage records who has left, and begins only at a tenant's first request. The same holds for trucks that left before the upgrade.

**Fix.** None has been tried. Making a tenant's token could start triage.

**Test.** `tests/known-bugs/open/N241-*.py`.
