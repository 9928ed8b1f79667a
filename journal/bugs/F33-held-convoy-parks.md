# F33: a held convoy that parks is never sent, or is not sent again when it sets off

State: fixed

**Found by** an independent tester (a model), on dispatch, with the scripts `dispatch/parked-convoy-never-released.py` and `dispatch/released-parked-convoy-not-sent-again.py`.

**How it showed.** The console showed the convoy in New, and the webhook had nothing.

**Cause.** A held event was dropped when its convoy stood in a muted zone, in the hope of a later setting off. One that was released was remembered as driving, so it never lapsed.

**Fix.** A held event has an alarm of its own, which follows the group's changes. It is kept until the end or the lapse, and is released with that alarm.

**Test.** `the_end_of_a_mute_releases_a_convoy_that_has_parked_unless_its_alert_has_lapsed` and `a_convoy_that_is_released_while_it_stands_is_sent_again_when_it_sets_off_an_hour_later`, in `dispatch/src/webhooks/policy_tests.rs`. The first replaces `the_end_of_a_mute_fires_nothing_for_a_convoy_that_has_parked`, which asserted the bug against the manual. It keeps that demand for an alert that has lapsed.

**Cost.** The end of a depot's mute now sends the convoys that parked there in the last hour, as the console shows them.
