# N318: after a restore, alerts that began since the backup never end at webhooks

State: fixed by [the reset in the feed](../reset-in-the-feed.md). What follows is from before that.

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** An SOS was delivered after a backup. After the restore and `take-over`, no `guard.ended` came, and `lost_slices` was 0.

**Cause.** A restore cannot know what its original has sent.

**Fix.** Each endpoint, a tenant's too, gets `alerts.voided` before the first slice after the backup. It ends by their slice the alerts that the original has sent since.
An alert that the backup had foretold of that slice is sent again, which no test covers. The backup is the same whichever alerts came after it, so it cannot name them.

**Test.** `tests/known-bugs/cluster/fixed/N318-*.py`. Its receiver now heeds that message.

**Cost.** A new type of message.

**What is left.** A receiver that ignores the message keeps those alerts open. Backups of 0.6.0 and earlier do not tell their last slice, so their restores send none.
See also [N371](N371-restore-keeps-an-ended-silence-untold.md) and [N372](N372-released-alert-outlives-a-restore.md).

**Expected failure.** `tests/known-bugs/upgrade/open/N318-*.py`, for a backup of 0.6.0.
