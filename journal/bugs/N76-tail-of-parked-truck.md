# N76: a tail does not end while the truck is parked

State: fixed

**Found by** an independent tester (a model).

**How it showed.** It was open 30 minutes on, with the van 25 km away.

**Cause.** Only a look behind could end it, and a standing truck gets none.

**Fix.** The followers of an open alert are looked up in each slice. One with two fixes over 1 km from the standing truck is forgotten.

**Test.** `a_parked_trucks_tail_ends_when_it_drives_on_but_not_while_it_waits`, in `triage/tests/guard`. It was seen to fail on 0.6.0's rules.

**Cost.** One or two more tracks for each open tail. One that waits further off needs five new turns.
