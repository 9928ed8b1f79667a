# N241: a tenant's group starts twice if its truck left before triage began

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** A truck left a convoy and returned, before its tenant's first request. The tenant's feed had two starts under one ID.

**Cause.** Triage records who has left, and began only at a tenant's first request. Release 0.6.0 recorded nothing.

**Fix.** The first position of a vehicle with a tenant's prefix starts triage, minutes before it can be in a group. Starting it with the tenant's token
would miss tenants that get one later. Triage that begins amid open groups, or from 0.6.0's checkpoint, reads the feed backwards for their departures.

**Test.** `the_first_position_of_a_tenants_vehicle_starts_triage`, `a_group_that_a_tenant_left_before_triage_began_*`, and `tests/known-bugs/cluster/fixed/N241-*.py`, which failed before.

**Cost.** Until a node has seen such an ID, it searches each for a colon. Triage's first slice, and the first after the upgrade, wait for up to 2 s.

**What stays.** A departure under 0.6.0 that cannot be read in those 2 s, or has expired: `open_n241_*`. Slices that 0.6.0 triaged read as they did.
