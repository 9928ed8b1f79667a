# N230: a stale control log applies the alerts' retention to positions

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A copy missed `retain 10min --only alerts`, and was trusted. 1,010 of 1,040 earlier positions were deleted.

**Cause.** [L2's fix](L2-stale-control-log-never-resumes.md) takes the members' topology, which has the alerts' period but not the fixes'. The stale log's fixes went with the alerts.

**Fix.** If the alerts' period has changed, the fixes get the longer of it and their own. So a missed order can keep positions too long, and must be given again.

**Test.** `a_period_that_the_log_has_missed_never_shortens_that_of_the_fixes`, in `node/src/control/rejoin.rs`, seen to fail.

**Cost.** None.
