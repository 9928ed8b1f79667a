# N86: a lost file stops a tenant's webhook

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** After a file of assessments or groups was lost, only the service's webhook caught up.

**Cause.** The tenants' sender read like a client of `/v1/alerts`, which is refused there.

**Fix.** Tenants' feeds rebuild lost groups with the service's `exact_groups`, and both senders skip by `first_readable`. The sender delivers
the events of slices whose assessments are lost, and counts them in `lost_slices`.

**Test.** `a_tenants_webhook_gets_past_lost_files_of_groups_and_assessments`. Without the fix it hung, and the run was cut short before its time limit.

Status now lists up to 20 tenants' webhooks that fail, lag or have lost slices: `tests/known-bugs/cluster/fixed/N86-*.py`, which failed before.

**Cost.** A tenant's dead receiver is a warning in `convoy status`.
