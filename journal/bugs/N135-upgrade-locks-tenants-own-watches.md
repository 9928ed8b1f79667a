# N135: the upgrade locks a tenant's own watches

State: fixed

**Found by** an independent tester (a model), with the script `upgrade-locks-tenants-own-watches.py`. It came with the fix of C13, and no release has it.

**How it showed.** A tenant watched a truck on 0.6.0. After the upgrade its next list ended that watch and began another. The whole list got 409, so the loaded truck was not watched.

**Cause.** The stored bit said "set by the tenant", so every watch of 0.6.0 read as the service's.

**Fix.** The bit says "set by the service", as for owners and cargoes. Tags of 0.6.0 behave as they did there.

**Test.** `of_the_tags_of_release_0_6_0_a_tenant_may_change_all`, in `dispatch/src/tags/tests.rs`, on real old bytes. It had asserted the opposite for the watch. C13's test is unchanged.

**Cost.** A watch that the service set on 0.6.0 is locked only once the service posts it again.

**Weighed and dropped.** Reading each watch's author from the log of actions: retention deletes its entries.
