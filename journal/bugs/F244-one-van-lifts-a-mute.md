# F244: one van that leaves switched-off trucks takes their gathering out of a muted zone

State: fixed

**Found by** an independent tester (a model), with the script `dispatch3/one-van-leaves-switched-off-trucks.py --muted`. It was a case that the fix of [F188](F188-muted-gathering-disperses.md) had missed, and was never released.

**How it showed.** Five vehicles met in a muted yard. Four were switched off, and the fifth drove out. The gathering came into New and was sent, 16 times of 16.

**Cause.** `middle_of_most` asked for most of the points that it was given, and an unheard member gives none. One point of one was a majority, so the group was where the van was, and had left its zone for good.

**Fix.** It asks for most of the members that were looked up, heard or not. Otherwise the group keeps its last place.

**Test.** `a_gathering_stays_muted_when_one_van_leaves_trucks_that_are_switched_off`, in `triage/tests.rs`. It also checks that three of five who leave together do lift the mute.

**Cost.** A muted standing group that leaves its zone stays muted until most of those members are heard outside within the same 40 s. A group of three was left out: [F310](F310-muted-group-of-three.md).
