# N325: the SOS of a newly watched truck waits for the next close

State: fixed

**Found by** an independent tester (a model).

**How it showed.** An SOS one second after the tag `watched` took 8 s to the webhook. Release 0.6.0 does the same.

**Cause.** An alarm was foreseen only for a vehicle that was guarded at the last close.

**Fix.** While the slice is open, the present tags and plans count too (`dispatch/src/triage/urgent.rs`).

**Test.** `an_alarm_is_told_at_once_if_its_watch_began_since_the_last_close` in `dispatch/src/triage/simulated.rs`.

**Cost.** The coordinator reads the rules' versions whenever alarms ring. If a watch is set, an SOS told and the watch removed, all between two closes, the alert is upheld, but `verify --triage` does not expect it ([N401](N401-verify-after-a-brief-watch.md)). Before, that SOS was lost.
