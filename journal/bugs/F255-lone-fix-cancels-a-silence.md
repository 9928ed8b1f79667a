# F255: a watched truck that is cut off round the end of an outage never raises a silence

State: fixed

**Found by** an independent tester (a model), who checked the record of requests, with the script `outage-hides-a-silence.py`. It had been a lead, which `silence-in-an-outage.py` also showed. 0.4.0 has it too.

**How it showed.** Two of three machines were down for three minutes. Of 18 trucks that were jammed for good, the 6 with exactly one fix saved after the outage were never raised.

**Cause.** The fixes before a long gap were dropped, and one fix gives no speed. The fix of [F144](F144-one-fix-ends-a-silence.md) kept a lone fix from ending an open silence, but not from cancelling one that had yet to be raised.

**Fix.** The track before the gap is kept until the later fixes can tell whether the vehicle drives, and the silence follows that track (`dispatch/src/triage/silence.rs`). It has the ID that an unbroken watch would have given it.
It is raised only when the lone fix is `gap_ms_max` old too, since that may be the first of a slow tracker that is back.

**Test.** `a_lone_fix_does_not_cancel_a_silence_that_has_yet_to_be_raised`, in the same file.

**Cost.** 30 s more of fixes for a watched vehicle in that state.
