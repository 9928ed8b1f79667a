# N404: a redrawn zone judges the minute before by its new outline

State: fixed by [one past for all rules](../one-past-for-all-rules.md). What follows is from before.

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** A truck crossed a forbidden zone, which was moved 15 s later to where another had driven. Only the second raised `entry`. `exit` was alike.

**Cause.** A fix is judged 45 to 55 s after its time, and `Scene::holds` asked for the outline at that close. The former outline of a zone that only a present plan named was not kept.

**Fix.** A scene asks for the outline at its own instant. A crossing may be confirmed by later fixes, so it is sought in each outline of the last five, and counts if the zone held that place then.
The former outlines of all zones that plans name are kept. Those that only triage needs have their own bound, so they push out no muted one, and a change a day later removes them.

**Test.** `dispatch/src/rules/redrawing_tests.rs` and `tests/known-bugs/cluster/fixed/N404-*.py`.

**Cost.** Redrawing a zone ends or raises an alert about 50 s later than before, as replacing a plan does. An import that redraws plans' zones stores both outlines, so a very large one must be split sooner.

**What stays.** The list of `risk_zones` has no past. Adding a zone to it judges the 45 to 55 s before, and removing or deleting one leaves those unjudged: `open_n404_*`.
A span for each name in triage's state would not do, since a rename would look like a removal. Left to try: a record of each change to the list, which renames rewrite.
