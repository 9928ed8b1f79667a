# N322: a truck's last 55 s are judged by its new tag's plan

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Two trucks got new cargoes. One had just crossed its forbidden zone, and raised nothing. The other had kept to its route, and raised `corridor`. Release 0.6.0 does the same.

**Cause.** The tags at a slice's close chose the plans for fixes that were 45 to 55 s older.

**Fix.** The machine notes between which two closes a vehicle gained or lost a tag that a plan names, and cuts that tag's plans to fit (`triage/src/guard/tenures.rs`). A replay takes the last idle slices before any fixes one by one, so that it notes the same.

**Test.** `a_tags_plan_holds_for_the_fixes_from_while_the_truck_had_that_tag` in `dispatch/src/rules/replaced_plans.rs`.

**Cost.** Triage's state gains a row for each vehicle with such a tag, and each slice a pass over those. For the 10 s between the two closes, the plans of both tags hold.
