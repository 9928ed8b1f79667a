# N140: a tenant can still delete some plans that the service saved on 0.6.0

State: fixed

**Found by** an independent tester (a model), on [N81's fix](N81-tenant-deletes-the-services-plan.md).

**How it shows.** A dispatcher's plan `acme::truck-9` is read and deleted by that tenant after the upgrade.

**Cause.** 0.6.0 stored no author, so a plan that a tenant could have made counted as the tenant's.

**Fix.** After the upgrade, and before a tenant can list or change such plans, the log's `plan.saved` entries name their savers. Today's tokens, and those that the log tells of, say whose
each name is. The author is then stored. A name that may be either's gives [the third author](N220-edited-plan-vanishes-for-its-tenant.md).

**Test.** `the_log_tells_whose_a_plan_without_an_author_is`, and `tests/known-bugs/upgrade/fixed/N140-*.py`, which failed before.

**Cost.** Until the log has been read, a tenant's requests for such plans get 503. A plan that a tenant saved with a provider's JWT becomes one that only the service can change.
If a plan's entries have expired or are lost, nothing tells its author, and it stays the tenant's.
