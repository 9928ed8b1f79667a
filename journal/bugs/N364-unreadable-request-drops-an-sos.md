# N364: a tracker's request that could not be read dropped its SOS unsaid

State: fixed

**Found by** a developer (a model), looking for the mistake of [N360](N360-bad-option-drops-an-sos.md) elsewhere.

**How it showed.** An OsmAnd request with `id` and `alarm` in its query lost the alarm if its JSON body was broken. An alarm in a broken body, or in a location without a vehicle, got no `alarm_lost`.

**Cause.** Those were refused before anything looked for an alarm.

**Fix.** The query is read first, and its alarm is stored. One that only an unread body names gives `alarm_lost`, as in a file (`formats/src/trackers.rs`).

**Test.** `the_alarm_of_a_request_that_cannot_be_read_*`, in `formats/tests/formats/alarms.rs`, was seen to fail without the fix.

**Cost.** None.
