# F13: a node left over from an earlier restore stops the restored cluster

State: fixed

**Found by** the author of the restore check, as a known gap (K7), and shown by an independent tester (a model), on the operator's
tools: the tester's script `operator/restore-twice.py`.

**How it showed.** A fourth node joined after a first restore, and came back with its folder after a second restore of the same
backup. It was taken for a member with newer logs. Alerts stopped for good, or a node panicked.

**Cause.** Both restores had the backup's cluster ID, and the check asks only the nodes that held copies at the backup.

**Fix.** That of [F3](F3-drill-deletes-objects.md): each restore has its own ID, so the node's calls are refused. It reports that
it has no coordinator until its folder is emptied. An empty node whose seeds are in different clusters now waits and names them,
where it took the higher topology.

**Test.** `simulation/timelines.rs`: `a_node_of_an_earlier_restore_of_the_same_backup_is_a_stranger`.

**Cost.** None beyond F3's.
