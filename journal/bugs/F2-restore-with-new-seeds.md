# F2: a restore makes two clusters if all seeds joined after the backup

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator/restore-new-seeds.py`.

**How it showed.** Three restored nodes ran as one cluster, and the three empty seeds founded another. Each half saved positions
that the other lacked.

**Cause.** Several empty seeds founded at once, without listening, and a cluster called only the members in its topology, which
was older than these seeds.

**Fix.** A cluster also invites its configured seeds, from the moment a node starts, so also while it waits for the other folders
of a backup. Every seed takes invitations, and listens for a second before it founds. If the empty seeds were started well before
any restored node, they do found a cluster. It then stops taking positions when the restored coordinator claims their addresses,
and both statuses say so. The runbook now starts such nodes last.

**Test.** `simulation/timelines.rs`: `seeds_that_joined_after_the_backup_join_its_restore`.

**Cost.** Founding a cluster of three seeds takes up to a second longer. That shifted the simulation's timing, and showed
that a coordinator with slices of under 2.4 s would hand over while a slice's alerts were still due. It now waits for them.
