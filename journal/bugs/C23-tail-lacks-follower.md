# C23: a tail's replay and export lack the follower

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** The export of a tail had no track of the suspect.

**Cause.** A replay read the incident's members, and a tail's only member is the truck.

**Fix.** It also reads those whom the alert's words name, so it holds for stored alerts too. A tenant's words name nobody.

**Test.** `dispatch/browser/guard.test.js`: "a tail's export has the follower's track". It was seen to fail before the fix.
