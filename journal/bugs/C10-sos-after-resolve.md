# C10: a new SOS after Resolve was swallowed

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** After a Resolve, presses 20 s, 6 minutes and 11.5 minutes later were saved. Nothing came to New or to the timeline.

**Cause.** An alarm that an open alert already named only kept that alert open.

**Fix.** Each new alarm raises the open alert anew, under its ID, and the alert counts its alarms. An action and a webhook's memory record the count that they have seen, and cover no more than that.
Trackers repeat a state such as `jamming` in every report, so reports of one within two minutes of each other are one alarm. That never holds for `sos`, `general` or `other`, which may be a button.

**Test.** `each_press_raises_the_open_alert_anew`, in `triage/tests/corpus/alarms.rs`. It was seen to fail without the fix. So was `each_press_reaches_the_webhook_and_undoes_a_resolve`. `what_release_0_6_0_has_told_stays_told` loads a state that 0.6.0's triage saved.

**Cost.** `guard.started` can come several times for one ID. Alarms of different names share one alert. A tracker whose SOS stays set is raised with each report, until it is muted.
