# C13: a haulier can switch off the control room's guard

State: fixed

**Found by** an independent tester (a model), on the console.

**How it showed.** A dispatcher watched `acme::truck-3`, which had an open tail alert. Acme unticked Watched. The alert ended, and
the next SOS raised nothing.

**Cause.** A tag did not say who had set it. The same held for owners and cargoes, by which plans guard vehicles and mutes silence
them.

**Fix.** The byte that held `watched` also says who set each of the three tags. A tenant's request that would change one of the
service's gets 409, which names the vehicle and the tag.

**Test.** `api/tests/http/tenants.rs`: `a_tenant_changes_only_the_tags_that_the_service_has_not_set`, seen to fail.
`dispatch/src/tags/tests.rs` reads a bucket that 0.6.0 wrote.

**Cost.** One such row refuses a tenant's whole file. Tags from 0.6.0 count as the tenant's,
or every haulier's daily edits would stop (N135). An export that the service
imports again makes all watches its own.

**Weighed and dropped.** Skipping such rows under a 200, with a count in the answer: a program that does not read the count would
take them for stored.
