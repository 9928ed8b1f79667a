# F188: a gathering in a muted yard comes out in New when its vehicles drive off apart

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `dispatch2/muted-gathering-disperses.py`. The list's part was never released.

**How it showed.** Five vans left a muted yard in five directions. Each time, the alert then appeared in New and was sent.

**Cause.** A group lingers after its members part. The board took the middle one of the scattered members for its place, which lay outside the zone, and an alert that has been outside is never muted by it again.

**Fix.** A muted standing group is somewhere else only if most of its members are there together. Triage had that rule already, and both now share it.

**Test.** `a_gathering_that_breaks_up_in_a_muted_zone_stays_muted`, in `triage/tests.rs`.

**Cost.** Members that leave by one road, close behind each other, still count as a group that has driven out. A group of three was left out: [F310](F310-muted-group-of-three.md).
