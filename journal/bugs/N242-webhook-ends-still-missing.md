# N242: some webhooks still get no end

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A tenant's webhook got no `group.ended` for a convoy that parked before it parted. Nor did an `every_change` endpoint that was first told of a group by a change.

**Cause.** A tenant's page dropped every event of a standing group, and a change that was sent was not remembered as told.

**Fix.** Such a change is remembered. A tenant's sender keeps the groups that parked after it had told of them, and sends their end, or the
change in which the tenant's last vehicle leaves. Sending every standing group's end needs no memory, but would flood an endpoint with ends of groups that it never heard of.

**Test.** `an_endpoint_that_was_told_of_a_group_only_by_a_change_*`, `a_tenants_webhook_gets_the_end_of_a_group_that_has_parked_*`, and `tests/known-bugs/cluster/fixed/N242-*.py`, which failed before.

**Cost.** A commit when a tenant's group parks, and one when it ends or sets off. A group that parked under 0.6.0, and ends there, still gets no end.
