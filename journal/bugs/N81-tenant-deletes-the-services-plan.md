# N81: a tenant deletes the service's plan, and reads its note

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** A dispatcher named plans after trucks as the console shows them, such as `acme::truck-7`. Acme deleted one,
replaced another, and read the note of a third. 2 of 2 runs.

**Cause.** The name's prefix stood for ownership. Only the list looked at what a plan held.

**Fix.** A plan stores whether a tenant or the service saved it last. Listing, replacing, deleting and the quota all ask that. A
dispatcher who edits a tenant's plan takes it over, since the note may then be the dispatcher's.

**Test.** `api/tests/http/tenants.rs`: `a_plan_of_the_services_is_not_a_tenants_whatever_its_name`, seen to fail. A test in
`tenant_plans.rs` reads two plans that 0.6.0 wrote.

**Cost.** One byte a plan. A tenant learns from a 409 that a name is taken.

See [N140](N140-old-plan-stays-open-to-tenant.md) for the plans of 0.6.0, and [N218](N218-tenant-replaces-the-services-destination.md) for destinations.
