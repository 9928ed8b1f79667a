# F268: an alert that comes out from under a mute at its end is never sent

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F268-unmuted-at-its-end-is-never-sent.py`. 0.4.0 has it too.

**How it showed.** Six trucks drove off from a muted yard and were jammed before the gate. Their end was reckoned outside, so the alert was New in the console, but the webhook got nothing.
So it was for a convoy whose mute expired in the slice of its end.

**Cause.** The board goes by an alert's closing ruling. An endpoint dropped its held event at the end, before that ruling, and looked for concerns only among open groups.

**Fix.** From cluster version 2 on, an endpoint holds an ended alert that it was not told of until the closing ruling comes (`Held::ended`). If that passes, it sends the held event or the concern, and then the end, as released.
No other message waits for it.

**Test.** `an_alert_that_only_its_last_ruling_unmutes_is_sent_with_its_end_however_late_that_is`, in `api/tests/http/catching_up.rs`.

**Cost.** A tag or a priority that an alert gains in its last slice now sends it too. The wait ends after 18 slices, so a closing ruling that is later than that, after a long time without triage, still sends nothing.
