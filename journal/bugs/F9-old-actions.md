# F9: the upgrade from 0.3.0 loses earlier actions, if the copies start from different checkpoints

State: fixed

**Found by** independent testers (models), with the scripts `operator/upgrade-actions.py` and `leads/restore_old_backup_loses_actions.py`.

**How it showed.** One node stopped just before a checkpoint of the control log, and the others after it. After the upgrade and a failover, only the newest action was left.

**Cause.** The first copy replayed that checkpoint under the new rules, and so moved the old actions to a file. The others did that one checkpoint later. Two different files
then had one name, and history kept the leader's.

**Fix.** No ledger is filed until the log has its first tally. Only 0.4.0 and later write one, and they do so before they settle a slice, so every copy files at the same entry.

Reading on turned up a second way to differ. 0.3.0 deletes its oldest action with each new one, beyond 50,000, and a copy that started earlier kept those too. It now drops them
as it replays. The first form of that rule applied to every deletion before the first tally. That was wrong: this release also deletes those records, after two hours, and may do so before its first tally.

A reader also skips the part of a file that lies before its place, which 0.4.0 could leave. We did not make it refuse a file that is too short: on a cluster that has already lost
those actions, that would stop every list of incidents for good and bring nothing back.

**Test.** `copies_file_the_same_actions_whichever_old_checkpoint_they_start_from`, in `node/src/control/ledgers.rs`.

**Cost.** None. Actions that an upgrade to 0.4.0 has lost stay lost.
