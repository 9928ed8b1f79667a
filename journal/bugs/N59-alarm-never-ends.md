# N59: an alarm never ended if its truck was unguarded at just its close

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** A plan was deleted, an SOS came, and the next plan followed 10 s later. The alert was still open after 13 minutes.

**Cause.** What ends the alert was part of the guard, which was dropped and made anew.

**Fix.** A vehicle's alarms have a table of their own, which outlasts its guard. Each open alert is held against it.

**Test.** `an_alert_ends_and_no_repeat_is_raised_though_its_truck_was_unguarded_at_one_close`, in `triage/tests/corpus/alarms.rs`. It was seen to fail without the fix.
