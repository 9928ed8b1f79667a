# N372: an alert that was released after the backup never ends after a restore

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A convoy started under a mute, which was lifted after the backup. The restore still held its start, and so sent no end. `alerts.voided` did not cover it.

**Cause.** A released message had only its event's slice, which was before the backup.

**Fix.** `data.released` has the slice of the release, by which `alerts.voided` covers it. The message's ID has the timeline of that slice, so a receiver does not drop a restore's release as the original's.
Sending the end of every held alert was rejected: most were never released, so it would tell of muted ones.

**Test.** `tests/known-bugs/cluster/fixed/N372-*.py`, seen to fail. Its receiver now heeds that field.

**Cost.** A new field. IDs are as before in a cluster that was never restored.
