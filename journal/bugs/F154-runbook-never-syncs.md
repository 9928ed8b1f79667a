# F154: the runbook's backup and restore never sync

State: fixed

**Found by** a tester (a model), as a lead, and confirmed by reading: `tar` does not sync what it writes.

**How it would show.** A power cut just after the backup's steps could keep the removal of the node's backup, and lose the archive. One just after a restore could lose files that the node takes for durable, since it had synced them before the backup.

**Fix.** Both steps run `sync -f` before they go on.

**Test.** `cli/tests/syncs.rs` runs both blocks from the runbook's text, and checks the order of `tar`, the sync, and the removal or start. It fails without the sync. No power is cut.

**Cost.** None.
