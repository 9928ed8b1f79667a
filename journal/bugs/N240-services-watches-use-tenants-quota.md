# N240: the service's watches use up the tenants' quota

State: fixed

**Found by** a tester (a model), on the fix of N219. It is its regression, and in no release.

**How it showed.** The service watched 75,000 tenants' trucks. Another tenant's first watch then got 409.

**Cause.** Other tenants' tags were counted by the vehicle's prefix, whoever had set them.

**Fix.** They are counted by who has set them. As in 0.6.0, all tags on a tenant's own vehicles count against its own quota.

**Test.** `the_services_watches_take_none_of_the_tenants_room`, seen to fail. `a_tenant_at_its_quotas_leaves_room_for_another` relied on the fault,
and now fills the room with tenants' tokens.

**Cost.** None.
