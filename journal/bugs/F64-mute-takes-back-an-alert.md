# F64: a zone's mute swallows an alert that was already in New

State: fixed

**Found by** an independent tester (a model), on dispatch: the script `dispatch/mute-hides-returning-convoy.py`.

**How it showed.** A convoy left a muted depot, was in New, came back and ended there: it was in Muted for good. So was one that
drove in, waited at the gate, and drove on.

**Cause.** Muting compared only the place of the raising with the present place. Setting off inside a muted zone moved the former
into the zone, whether or not anybody had seen the alert.

**Fix.** An alert remembers that it has been outside its muted zone, and no zone covers that raising again. A raising inside a
muted zone remembers the earlier one that was shown, and is covered only if that one had been handled. Both follow from the feed,
the assessments and the actions, so a new board finds them too. Triage's ruling uses the same `zone_anchor`.

**Test.** `dispatch/src/board/tests/mod.rs`: `a_zone_does_not_take_back_an_alert_that_is_waiting_in_new`.

**Cost.** A convoy that grazes the edge of its muted zone once stays in New until it is handled.

**Tried and failed.** Noting the escape whenever a board settled. A mute that began while the convoy was away then counted on a
live board and not on a rebuilt one, which the random histories found at seed 13.
