# N219: tenants together use up the plans or tags

State: partly fixed

**Found by** a tester (a model) by reading, and then reproduced over HTTP.

**How it showed.** Fifty tenants at their quotas hold all the plans or watches that a cluster allows.

**Cause.** Each had a fixed quota, and their sum had none.

**Fix.** Tenants together get three quarters of the cluster's limits, and each at most an eighth of what the others leave of that.
The limits on the tags' bytes are still shared, and some 60 tenants that each take all they can still leave the next none.

**Test.** `a_tenant_at_its_quotas_leaves_room_for_another`, seen to fail, and `greedy_tenants_leave_plans_to_the_next_and_to_the_service`.

**Cost.** In a nearly full cluster a tenant is refused sooner. It keeps what it has.
