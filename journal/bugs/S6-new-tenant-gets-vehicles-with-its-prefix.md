# S6: a new tenant gets the vehicles that already have its prefix

State: fixed for issued tokens. Open for tenants that only an identity provider names.

**Found by** a model that reviewed release 0.6.0.

**How it showed.** The service sends `acme::truck`. A tenant `acme` is made later, and exports that truck.

**Cause.** The prefix is the ownership.

**Two stories have the same requests.** In one, the service's bridge has sent for Acme, which must see the truck. In the other the ID is a coincidence. This was first closed as impossible. But the admin knows, and can be asked.

**Fix.** A tenant's first token is refused with 409 if any vehicle has its prefix, until the request has `adopt`. A tenant whose tokens have all been revoked counts as new, since the name may pass to another customer.

| where to look | against it |
|---|---|
| Nowhere: always ask | Every admin learns to add the flag. |
| The live map | It forgets a vehicle within the hour, and history is what leaks. |
| A whole export | It reads everything. |
| **The map, and in each file the one block where the prefix would lie** | chosen (`read/prefix.rs`) |

**Cost.** The search reads one block of every file, up to 64 at a time. If it takes over 8 s, the admin is asked anyway. A program that sends a tenant's positions before it makes its first token must add `adopt`.

**What is left.** A sign-in or a JWT makes its tenant with no admin at hand. Late fixes that are in no file yet, those of the last minute, are not searched.

**Tests.** `a_new_tenant_gets_the_vehicles_that_have_its_prefix_only_if_it_is_to_adopt_them`, which was the expected failure, and `a_prefix_is_found_on_the_map_and_in_timely_and_late_history`.
