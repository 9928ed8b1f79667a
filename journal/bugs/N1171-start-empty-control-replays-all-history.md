# N1171: after `start-empty control`, triage goes through all history again

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** The control log has lost its three disks. After the runbook's orders, old SOS return to New and page a new webhook. That gets no new convoy until triage has caught up, and with a dead store none at all. `status --wait` passes meanwhile.

**Cause,** as read. `first_cursor` (`dispatch/src/triage/driver.rs`) goes by `published`, which is 0 or the founding until the empty log has rejoined its shards. Triage and the ledger of alarms store that as their start.

**To try.** Let neither begin until the log has rejoined, or no earlier than three minutes before the last close.

**Test.** [`stress/N1171-start-empty-control-replays-all-history.py`](../../tests/known-bugs/stress/N1171-start-empty-control-replays-all-history.py), which is run by hand.
