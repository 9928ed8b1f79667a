# N911: a new secure zone takes over a truck that has not been seen standing since it moved

State: fixed. Found by an independent tester (a model). It was what remained of [N852](N852-stale-place-misjudges-a-new-secure-zone.md).

**Steps.** A truck with a secure yard is shunted 300 m, from its west to its east. Over a minute later its plan is changed to name only the west. It then raises `exit`, though that plan never secured it.

| in the east it | invented exits |
|---|---|
| falls silent within 8 s of arriving | 87 of 146 |
| keeps driving at 5 m/s, with a fix every 1 to 30 s | 35 of 156, all at 10 or 30 s |

**Cause.** The place that decides the handover moves only once the last fixes show the truck standing.

**Fix.** The handover waits while the truck's last fixes are in a part of the old zone that is no longer secure. If it leaves the old zone, `exit` is raised, as before.
If it wakes there from a sleep of two minutes, or stands there for two minutes, it is let go. That needs no new state.

Trucks with an `exit` in `scan`, of 150 each, with a fix every 1 to 30 s. No truck gained one, and no theft lost one.

| the truck | before | after |
|---|---|---|
| sleeps in the east and wakes there | 100 | 5 |
| the same, and then leaves | 100 | 7 |
| sleeps in the east and wakes far away | 97 | 97 |
| drives about in the east | 34 | 0 |
| the same, parks, and leaves | 35 | 0 |
| is stolen through the east at 4 to 14 m/s | 147 | 147 |
| the same, and is jammed on the way | 150 | 150 |
| sleeps in the east, which the plan then names, and is stolen | 150 | 150 |

The 5 and the 7 were not looked at. They are probably slow trackers that were last heard in or beside the west.

**Options that lost,** by reasoning; neither was built. Moving the place with every fix that is well inside, or with a lag, misses a theft: the truck is driven from the west out through the east, and the plan changes meanwhile.
Letting a truck go once it has been silent in the east misses one too, if the thief jams it there.

**What stays.**

- A truck that falls silent on the move in the east and wakes outside the yard still raises `exit`. The jammed one gives the same fixes, as the test `*_vanishes_on_the_move_*` shows.
- So does one that drives about in the east and then leaves, without ever standing for two minutes. A thief who seeks the gate does the same.
- A stolen truck that stays two minutes in the east, after the change, is now let go. So is every honest one.
- If the old zone is deleted before the truck is let go, the new one takes over at once, as before.
- As since N852, a truck that crosses the yard at about 5 m/s or less can seem to stand, which moves its place. The test of a theft first had that speed, failed before and after the fix, and now has 8 m/s.

**Tests.** `a_part_of_the_yard_*` in `triage/tests/guard`. The two of N911 were seen to fail first.

**A second tester** (a model) wrote eight stories of its own, with 200 trucks each, at 1 to 30 s. On `3d8a0a03`, `scan` raised all 800 thefts, as before the fix.
Honest trucks that were shunted and then stood had 0 exits in place of 141, and those that woke in the east 3 in place of 200. No cluster was tried.
