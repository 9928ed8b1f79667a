# C15: a plan can vanish on saving

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** A plan for a mistyped cargo was stored, but no page showed it or could delete it. A width without a route was
dropped under "Plan saved".

**Cause.** Only the pages of the vehicles that a plan covers listed it. The form sent its width only with a route.

**Fix.** A vehicle's page lists "Plans of other tags" on request. Saving a plan that does not cover the vehicle says so, and opens
that list. A typed width without a route is refused.

**Test.** `dispatch/browser/changes.test.js`: "a width without a route is refused" and "a plan for a tag that no vehicle has can
be found and deleted". Both were seen to fail before the fix.

**Cost.** Opening the list reads all plans once.

**Not chosen.** Refusing such a plan would not help with one whose vehicles lose their tag later.
