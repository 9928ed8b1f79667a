# N350: a tenant's corridor alert hides a breach of the service's corridor

State: fixed

**Found by** an independent tester (a model). It came with [N310's fix](N310-tenants-plan-switches-off-the-services-corridor.md).

**How it showed.** A tenant's old plan had a route elsewhere, so the truck had an open alert. When it left the service's corridor, nothing came.

**Cause.** The two findings were folded into one, whose alert was open already.

**Fix.** The guard stores which alert tells of each side's breach. Each starts and ends alone. Breaches of one slice share an alert, and one that release 0.6.0 raised counts for both.

**Test.** `the_corridors_of_the_service_and_of_a_tenant_each_have_their_alert` and `tests/known-bugs/cluster/fixed/N350-*.py`, which failed before.

**Cost.** A truck can have two open `corridor` alerts. If a plan changes sides during a breach, its alert ends and a new one starts. One more field in the guard's row.
