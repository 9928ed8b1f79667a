# C18: a corridor alert draws today's plans

State: fixed by [one past for all rules](../one-past-for-all-rules.md). What follows is from before.

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** An alert's map had every plan of the truck, ended and later ones too, so the truck looked on plan.

**Cause.** The page drew all that `GET /v1/plans` gave.

**Fix.** It draws only those that held between the start of the breach and its alert, and says if there is none. The form starts a
changed corridor at the present. What is left: a corridor that has been replaced or deleted is not stored, and so cannot be drawn.
One that a program saves with an earlier `from` is taken at its word.

**Test.** `dispatch/browser/evidence.test.js`: "a corridor alert draws the plan that was broken, and no later one". It was seen to
fail before the fix.

**The rest.** No fix has been tried. Triage's ledger of inputs has every plan, but finding one vehicle's plan at a past slice means
replaying all of it, tags included, and its start expires. A fix would enter the corridor under the alert when that is raised. That
is in triage's commit, so the route of a whole tag must not be written once for each vehicle.

**Expected failure.** "open C18" in the same file.
