# N87: a tenant's search covers only 40,000 vehicles

State: fixed

**Found by** an independent tester (a model), on release 0.6.0 with keys.

**How it showed.** With 100,000 vehicles, 61 of 100 searches by whole ID found nothing. 2 of 2 runs.

**Cause.** It filtered the map's sample.

**Fix.** The shards search under the tenant's prefix, by the same call as for the service.

**Test.** `dispatch/browser/tenant.test.js`: "a tenant's search covers more vehicles than its map shows", seen to fail on 0.6.0.

**Cost.** None.
