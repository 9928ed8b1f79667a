# F70: a node answers 404 for a zone that it has just listed

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch/new-zone-404-on-other-node.py`.

**How it showed.** `/v1/incidents?zone=` gave 404 for up to a second after another node saved the zone. This is the half of the bug that concerns zones.

**Cause.** The list uses the board's copy of the rules, which is renewed once a second.

**Fix.** If the board lacks the zone, the list and the console's map have it catch up before they answer.

**Test.** `the_list_knows_a_zone_that_another_node_has_just_saved`, in `api/tests/http/zones.rs`.

**Cost.** A 404 for a zone takes a few reads of the control log.
