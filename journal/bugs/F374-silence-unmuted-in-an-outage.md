# F374: a silence whose mute expires during an outage is New, and is never sent

State: fixed

**Found by** an independent tester (a model), who was checking the fixes to dispatch, with the script `F374-silence-unmuted-in-an-outage.py`.

**Cause.** The first assessment after the outage had both the end and the ruling that it was unmuted. An endpoint sent an ended silence only if it had sent the start.

**Fix.** The start is judged once more by that ruling (`Assessed::put`).

**Test.** `a_silence_whose_mute_expires_while_triage_is_away_is_sent_with_its_end`, in `api/tests/http/catching_up.rs`.

**Cost.** After a long outage both messages can come twice, with the same IDs.
