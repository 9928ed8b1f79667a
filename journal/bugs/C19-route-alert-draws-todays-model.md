# C19: a route alert draws today's model

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** Three hours after a detour, its whole track lay on "Normal paths".

**Cause.** The model had since learned the detour, and no earlier model is kept.

**Fix.** A detour's replay and export leave out the paths that pass the place of its alert, since none did then. The legend says
that the rest are as learned by now.

**Test.** `dispatch/browser/routes.test.js`: "an old detour is not drawn on a normal path that has been learned since". It was
seen to fail before the fix.

**Cost.** A path that is left out takes with it the stretch that it shares with the old route.

**Not chosen.** Storing the paths with each alert would need a new stored form, and far more bytes than the alert.
