# N469: renaming a zone to the name of a just-deleted forbidden zone raises a false `entry`

State: fixed

**Found by** an independent tester (a model). Release 0.6.0 passes.

**How it showed.** A truck stood in `customer`, 9 km from the forbidden `port`. Within a minute its plan was saved without `port`, that zone was deleted, and `customer` was renamed `port`. The feed got "it has entered port".

**Cause.** The deleted zone's outline gave up its name, but the replaced plan, which still held for the last minute's fixes, kept the name and so meant the other zone.

**Fix.** Replaced plans follow the deleted zone's outline to its new name, in the same change.

**Test.** `a_replaced_plan_does_not_forbid_a_zone_that_takes_the_name_of_its_deleted_one`, which failed before.

**Cost.** None.
