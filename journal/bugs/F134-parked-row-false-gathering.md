# F134: a row of trucks that have never moved is a gathering on the first day

State: fixed

**Found by** an independent tester (a model), on the fixes to dispatch: the script `parked-row-false-gathering.py`. Judging standing groups
again ([design](../standing-groups.md)) brought it, and it was never released.

**How it showed.** 15 trucks that stood 50 m apart from the start were raised as a gathering. At 30 m apart they were not.

**Cause.** Triage compared the event's place, at one end of the row, with the middle of the members. Over 300 m between them counted as a
move, and a group that has moved needs no proof that it drove there.

The same mistake was in two more places. The check of the approach took a member that stood over 300 m from the event's place for one that had
come from there. And a long row that was rightly a gathering turned into a creeping group without moving.

**Fix.** A group has left a place only if its middle is 300 m away and no member is still within 150 m. A member has come only if it was also
300 m from where it stood itself when they met.

**Test.** `a_long_row_is_a_gathering_only_if_it_has_driven_there_and_does_not_creep`, in `dispatch/src/triage/tests.rs`.

**Cost.** A row that creeps along its own length counts as moved only once its tail has passed the old place. The approach reads one more minute of fixes.
The table in the design was not measured again.

**Other ways.** Starting from the first middle that triage sees would miss a move before that, and the middle also shifts when members join.

**A first version was wrong.** It took each member's place from its first fix after the meeting. Five trucks that met on the road, and drove on together for a minute to a lay-by,
then seemed to have been there all along, and raised nothing. The browser test of gatherings, in `dispatch/browser/triage.test.js`, failed on that. The place is now the member's last fix in the three minutes after the meeting.
