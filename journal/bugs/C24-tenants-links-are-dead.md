# C24: a haulier's incident links are dead for the control room

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** A link from a tenant, or from its entries in the log, gave "there is no such incident".

**Cause.** A tenant knows incidents by IDs of its own, and neither said whose the ID was.

**Fix.** A tenant's links end in `?of=TENANT`, and the control room's page has the node translate them. New entries in the log
have the service's ID. Older entries are as they were.

**Test.** `dispatch/browser/tenant.test.js`: "the control room can follow a tenant's link, and those in the log". It was seen to
fail before the fix.
