# F310: one van that leaves takes a muted gathering of three out of its zone

State: fixed

**Found by** a developer (a model), from a lead that [F244](F244-one-van-lifts-a-mute.md) had left, with the script `muted-group-of-three.py`. It needs `group_size` 3.

**How it showed.** Three vehicles met in a muted yard. Two were switched off, and the third drove out. The alert came into New and was sent.

**Cause.** `locate::places` told a standing group by its having more than three witnesses. One of three was taken for a convoy, which is wherever its heard members are.

**Fix.** The caller says whether the group stands (`locate::Witnesses`). A webhook that looks for a held group by itself had the same mistake for every size.

**Test.** `a_muted_gathering_of_three_goes_by_most_of_its_members_too`, in `dispatch/src/triage/tests.rs`. It also checks that two of three who leave together do lift the mute.

**Cost.** None.
