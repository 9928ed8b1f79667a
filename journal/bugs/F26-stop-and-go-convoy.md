# F26: a stop-and-go convoy is alerted minutes late, or never

State: fixed

**Found by** an independent tester (a model), playing a customer. In `customer/stop-and-go-convoy.py` convoys drive 300 m and wait
75 s, over and over, which makes their kind `stationary`. Of 36, 7 were never raised and 11 were late.

**Cause.** A group that was rolling at its birth, at over 12 km/h, was taken to be setting off, and was dropped. Only luck brought
it back: two speeds of 3 to 12 km/h in the slice in which the patrol found it.

**Fix.** A group that is alone stays due in every slice until it is raised: see [judging standing groups again](../standing-groups.md).
So it is raised at its next stop. One that has moved and never quite stops is raised as `creeping` after another `duration_ms`,
by when one that was setting off would be a convoy. A gathering that turns up 300 m further on becomes `creeping`, and
its alert does not lapse while it goes on.

**Test:** `a_convoy_that_stops_and_goes_is_raised_whatever_it_did_at_its_birth` tries eleven phases of the cycle, and fails on
the old triage.

**Cost and limits.** A group that is rolling at its birth still waits for its next stop. The first message usually says
`gathering`, since a red light and a meeting look alike until the group moves on. No second message corrects that.
