# N1140: `alerts.voided` closes an SOS that is open

State: fixed

**Found by** an independent tester (a model).

**How it showed.** An SOS was pressed before a backup and again after it. After the restore, 8 of 16 endpoints got its restated start first, and then the notice, which closed it. With two restores, the first one's notice closed any open SOS at 15 of 16, since its ID had an older prefix.

**Cause.** The feed's lane sent a notice as its cursor passed each restore. The alarms' lane did not wait for that.

**Fix.** An endpoint is owed one notice, of the present timeline, and both lanes go through it (`dispatch/src/webhooks/voided.rs`). [The decision](../voided-comes-first.md) has the options.

Two neighbours were found by reading, and have no test of their own. An alarm's start that an endpoint had yet to get at the backup was sent under the original's ID alone, and so dropped if the original had since delivered and ended it. And a restated start could be lost if the plain message of its entry was owed at the same time.

**Test.** `no_notice_closes_an_sos_that_is_open_after_one_restore_or_two`, in `dispatch/src/reset_tests.rs`. The receiver of that file now takes the rule at its word, and is slow to take a notice.

**Cost.** The first alarm after a takeover waits for one attempt of the notice. A receiver that refuses the notice gets each alarm twice. An alarm of a drill that was itself backed up and restored comes twice too.
