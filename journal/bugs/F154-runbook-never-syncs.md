# F154: the runbook's backup and restore never sync

State: fixed

**Found by** a tester (a model), as a lead, and confirmed by reading: `tar` does not sync what it writes.

**How it would show.** A power cut just after the backup's steps could keep the removal of the node's backup, and lose the archive. One just after a restore could lose files that the node takes for durable, since it had synced them before the backup.

**Fix.** Both steps run `sync -f` before they go on.

**Test.** None. It is a change to the documentation, and showing it takes a power cut.

**Cost.** None.
