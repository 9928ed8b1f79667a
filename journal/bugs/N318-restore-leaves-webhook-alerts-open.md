# N318: after a restore, alerts that began since the backup never end at webhooks

State: open

**Found by** an independent tester (a model). Release 0.6.0 does the same.

**How it showed.** An SOS was delivered after a backup. After the restore and `take-over`, no `guard.ended` came, and `lost_slices` was 0.

**Cause.** A restore cannot know what its original has sent.

**Fix.** None has been tried. [`groups.restarted`](N234-stale-control-log-alerts-never-end.md) does not fit, since the backup's groups go on.
It would take a message at the takeover, which voids the alerts that began after the backup's slice.

**Test.** `tests/known-bugs/open/N318-*.py`.
