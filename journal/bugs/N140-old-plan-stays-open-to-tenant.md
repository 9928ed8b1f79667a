# N140: a tenant can still delete some plans that the service saved on 0.6.0

State: open. No fix has been tried.

**Found by** an independent tester (a model), on [N81's fix](N81-tenant-deletes-the-services-plan.md).

**How it shows.** A dispatcher's plan `acme::truck-9` is read and deleted by that tenant after the upgrade.

**Cause.** 0.6.0 stored no author, so a plan that a tenant could have made counts as the tenant's. Saving it again settles that, and the changelog has that step. The log's last `plan.saved` could settle it too.

**Expected failure.** `tests/known-bugs/upgrade/open/N140-*.py`.
