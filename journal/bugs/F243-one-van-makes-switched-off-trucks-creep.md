# F243: a gathering is raised anew as creeping when one van leaves switched-off trucks

State: fixed

**Found by** an independent tester (a model), with the script `dispatch3/one-van-leaves-switched-off-trucks.py`. It was a regression from the fix of [F190](F190-acknowledged-gathering-moves-on.md), and was never released.

**How it showed.** Four trucks of a resolved gathering were switched off, and a minute later the fifth drove away. The gathering was New again, and was sent as `creeping`, six times of six.

**Cause.** The group's place went by most of the members that were still heard, which was the van alone. The check that the members crawl together then counted each unheard one as near that place, and slow.

**Fix.** A standing group is somewhere else only if most of all its members are heard there, which also fixes [F244](F244-one-van-lifts-a-mute.md). It crawls together only if most of them are heard, slow and near each other.

**Test.** `a_gathering_does_not_creep_when_one_van_leaves_trucks_that_are_switched_off`, in `triage/tests.rs`.

The tester also saw that the fix of F190 had weakened `a_convoy_that_stops_and_goes_is_raised_whatever_it_did_at_its_birth`: a group that was raised at every stop would have passed. It now allows one more raising, only to a group that was a gathering, and follows four more stops.

**Cost.** A standing group's move is not seen in a look at which half of its members have no recent fix.
