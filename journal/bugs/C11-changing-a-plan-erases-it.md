# C11: changing one value of a plan erases the rest

State: fixed

**Found by** an independent tester (a model), on the console of 0.6.0, in a browser.

**How it showed.** To change the stop limit of `run-1`, the tester typed its name into the blank form and accepted "Replace". The
corridor, escort, alarms and note were gone, and the open alert ended 2 km off the route.

**Cause.** The form could only make new plans, and `PUT` replaces a whole plan.

**Fix.** Edit plan, or typing the name of a listed plan, fills the form. It uses `Edit`, like the other forms: a save reads the
plan again, puts only the edited fields over it, and is bound to the version of the rules. So what the form does not show or
rounds stays, as do colleagues' changes. A change of the tag asks first, and names who loses the plan.

**Test.** `dispatch/browser/changes.test.js`: "changing one value of a plan keeps the rest, and a colleague's change". Before the
fix it failed with nine fields changed.

**Cost.** None.

**Not chosen.** A `PATCH` for plans would have been a new interface, and would not by itself notice a clash with a colleague.
