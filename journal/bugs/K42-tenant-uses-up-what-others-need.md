# K42, S2: a tenant uses up what the others need

State: partly fixed

**Found by** a model that reviewed release 0.6.0.

**How it showed.** One tenant could fill the queue of destinations, or the room for open ones, and everybody else got 429. Nothing bounded its rate of requests.

**Cause.** The quotas covered only requests in flight, tags and plans.

**Fix.** A node takes 100 requests a second of a tenant, after a burst of 2,000. A tenant that has destinations waiting may add only up to one slice's worth.
Once half of the room for open ones is taken, what it has declared today and yesterday may be an eighth of what is free.

**Test.** `a_tenant_that_asks_without_pause_*`, `a_tenant_that_floods_the_destinations_*` and `greedy_tenants_leave_room_to_the_next_*`.

**Cost.** Those 429s. In a cluster that is half full, destinations that a tenant has reached or replaced still count against it. A new coordinator counts from zero.

**What stays.** A tenant's map or export reads the whole fleet, and three tenants' exports take all of a node's places for tenants: `open_k42_*`.
That needs an index by tenant in the archive, which has not been tried.
