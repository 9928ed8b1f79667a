# N218: a tenant replaces a destination that the service declared

State: fixed

**Found by** a tester (a model) by reading, and then reproduced over HTTP.

**How it showed.** The service declares where `bee::truck` is going. The tenant declares another place, and gets 200.

**Cause.** A declaration has no author.

**Fix.** The service's declaration for a tenant's vehicle is a new kind of route input, a firm one. The shard keeps it beside the tenant's, which waits until the
firm one is reached or lapses. The service's next word replaces both. A 409 was weighed: only the shard sees the arrival, so a lock in the records would refuse the
tenant's next trip for a day, and it would tell the tenant what the service is watching.

**Test.** `a_tenants_destination_waits_until_the_services_has_ended`, `only_the_services_destination_for_a_tenants_vehicle_is_firm`, and `route_alerts_survive_a_failover_and_verify` on real nodes.

**Cost.** A new variant in the control log and its files, and a list after a shard's destinations. Declarations from 0.6.0 are plain, and lapse within a day.
