# N220: a plan that the service edits vanishes for its tenant

State: fixed

**Found by** a tester (a model) by reading, and then reproduced over HTTP.

**How it showed.** A tenant's plan leaves its list once a dispatcher has saved it.

**Cause.** [N81's fix](N81-tenant-deletes-the-services-plan.md) hides whatever the service saved last, since its note, zones or route may be secret.

**Fix.** A third author: the service, over a tenant's plan. The tenant lists it with its own vehicles, the times and the alarms only, and gets 409 for a change.

**Test.** `a_tenant_still_sees_its_plan_after_the_service_has_edited_it_but_no_secret`, which was the expected failure.

**Cost.** The tenant learns the limits that the dispatcher has set in that plan. A plan under another name hides them.
