# F63: an acknowledgement gets a 200 and is ignored

State: fixed

**Found by** two independent testers (models), on dispatch and on wrong answers: the scripts
`dispatch/ack-of-gathering-ignored.py` and `answers/ack-as-group-sets-off-ignored.py`.

**How it showed.** An alert that was acknowledged straight after its webhook message, or through a node just back from a pause,
stayed in New.

**Cause.** An action notes the slice, and whether the incident was an alert, from its node's board. Before acting, a node caught
up with the actions, but not with the feed or the assessments. So the action seemed to have been taken on a standing group, and
did not count for the alert.

**Fix.** `catch_up` now waits for the slice that the cluster has published, and reads the assessments. A node that cannot get
there in 2 s answers 503. Besides, any action from a later slice than the raising counts, whatever its node took the incident for.

**Test.** `dispatch/src/board/tests/rebuilt.rs`: `an_action_counts_although_its_node_had_not_yet_read_the_alert`.

**Cost.** Two more calls to the control log for each action, made beside the one that it had.
