# F241: a restore still draws two IDs if an empty node makes up both majorities

State: fixed

**Found by** an independent tester (a model), who was checking the fix of [F194](F194-restore-draws-two-ids.md).

**How it shows.** Of four machines, one is gone and one has an empty folder. The link between the other two is down, and both are given `trust-disk`. Each draws its own ID. Once the link is mended there is no coordinator,
and no message names the split. The backup is unharmed, so restoring it again mends this.

**Cause.** A node may draw the ID once most of the control log's holders answer (`node/src/cluster/restore.rs`). An empty node answers both, and promises nothing.

**Fix.** An answer was no promise, from a restored node either. A node now draws the ID only with the consent of most of the control log's holders, and each consents to one node for each backup (call 140).
The loser waits, and joins as a latecomer once it hears the winner. Consent is kept in memory, so that a restart frees a restore whose winner is lost; the message says which node to restart.
A consenting node that restarts between the two orders can therefore still let both draw.

Not counting empty nodes lost, since it leaves two restored nodes that share a third. Agreeing on the ID itself lost, since a stale one would give two restores the same objects.

**Test.** `a_node_in_two_majorities_lets_only_one_begin_a_restore`, in `simulation/timelines.rs`, fails without the fix. The tester's script passes.

**Cost.** One round of calls at a restore. [F470](F470-restore-with-mixed-releases.md) has what happens with nodes of 0.4.0.
