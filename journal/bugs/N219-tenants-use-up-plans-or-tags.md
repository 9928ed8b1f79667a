# N219: tenants together use up the plans or tags

State: partly fixed

**Found by** a tester (a model) by reading, and then reproduced over HTTP.

**How it showed.** Fifty tenants at their quotas hold all the plans or watches that a cluster allows.

**Cause.** Each had a fixed quota, and their sum had none.

**Fix.** Tenants together get three quarters of the cluster's limits, and each at most an eighth of what the others leave of that.
Once the tags take half of the bytes allowed, a tenant's may grow only to an eighth of what is free.

**Test.** `a_tenant_at_its_quotas_leaves_room_for_another`, seen to fail, `greedy_tenants_leave_plans_to_the_next_and_to_the_service` and `tenants_with_long_tags_leave_bytes_*`.

**Cost.** In a nearly full cluster a tenant is refused sooner. It keeps what it has.

**What stays.** Some 60 tenants that each take all they can still leave the next no plans or watches: `open_n219_*`. No rule gives 20,000 tenants a plan each
out of 7,500. A steeper one would only move that number, and refuse ordinary tenants sooner.
