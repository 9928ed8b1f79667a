# F28: five trucks driven from a depot to a lonely spot raise nothing

State: fixed

**Found by** an independent tester (a model), playing a customer, with `customer/gathering-from-depot.py`. Five of 20 trucks
drive for 80 s, too briefly to count as a convoy, and then stand alone for ten minutes.

**Cause.** Only a group without a parent could be a gathering, and only in the slice of its birth. The patrol noticed that this
one had moved, but a group that it found could only be raised as creeping.

**Fix.** Every standing group is followed, whatever its origin, and is judged afresh wherever it has moved to: see
[judging standing groups again](../standing-groups.md). Having been seen to move, it needs no proof from the archive that it came from elsewhere.

**Tests:** `trucks_that_are_driven_from_a_depot_to_a_lonely_spot_are_raised_there`, which fails on the old triage, and for the
other side `a_depot_has_not_moved_when_some_of_its_vehicles_drive_off`.

**Cost.** It must be alone for a minute first, so that the pieces of a jam stay quiet.

**What failed.** The first version took the latest fix of any member for the group's place, as the old code did. A vehicle that
leaves a yard stays a member for over a minute, so yards seemed to move: 822 false alerts in 20 minutes of generated traffic.
The place is now the medoid of the members' latest fixes, if most are near it.
