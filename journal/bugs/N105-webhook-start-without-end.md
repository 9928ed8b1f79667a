# N105: a webhook gets a group's start but not its end

State: fixed

**Found by** an independent tester (a model), on 0.6.0.

**How it showed.** An endpoint that asks for standing groups or crowds got no end for one whose kind had changed.

**Cause.** `tell` remembered no start that was not an alert, so the end was filtered as a new event.

**Fix.** Every start that is sent is remembered. One that was no alert counts only for the end, so the filter judges all else as before.

**Test.** `whoever_was_told_of_a_standing_group_or_a_crowd_gets_its_end_whatever_it_has_become`. It was not run without the fix; the tester's script failed there.

**Cost.** Such an endpoint has a record for each open group that it was told of. Starts that 0.6.0 sent are not remembered.
