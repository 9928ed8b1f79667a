# N310: a tenant's plan switches off the service's corridor

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 has it too.

**How it showed.** The service gave a tenant's truck a corridor of 400 m, and the tenant one of 100 km. No alert came, and an open one ended.

**Cause.** A fix was in if any plan's corridor held it, and triage did not know a plan's author. A tenant could likewise name a follower as an escort.

**Fix.** Triage is told which plans are a tenant's. Each side's corridors are judged apart, and a tenant's escorts count only for a truck that the service does not guard.

**Test.** `only_a_corridor_of_the_same_author_*`, `a_tenant_names_no_escort_*`, and `tests/known-bugs/cluster/fixed/N310-*.py`, which failed before.

**Cost.** A tenant's real escort raises `tail` until the service lists it too. `GET /v1/plans` gives no author, so `scan --plans` takes all plans for the service's.
