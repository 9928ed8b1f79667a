# N365: an SOS missed the webhook after an alarm of its slice had stopped counting

State: fixed

**Found by** an independent tester (a model), with a script on a cluster.

**How it showed.** An alarm was told at once. Before the close, its truck was erased, or the plan that named it was changed. The driver then pressed SOS. The feed had it, and the webhook never did.

**Cause.** Boards and webhooks know a new alarm by a higher count. The count was made anew from the rows and rules of the moment, and so could fall.

**Fix.** The teller remembers the name and time of each alarm that it has counted in the slice, and stores them with what it has told. Later looks, and the close, add to those (`count` in `triage/src/guard/alarms.rs`).
Guessing from the latest time alone was ruled out: it would hide an older press from a backlog.

**Test.** `an_alarm_that_was_told_counts_once_*`, in `triage/tests/corpus/alarms.rs`, and `a_press_is_told_and_published_though_*`, in `dispatch/src/triage/simulated.rs`. The script that first showed it fails without the fix, and passes with it.

**Cost.** The record `triage-urgent` has another field at its end, which release 0.6.0 ignores. `verify --triage` does not expect an alarm that was told and then withdrawn, as in [N325](N325-new-watch-delays-sos.md).
