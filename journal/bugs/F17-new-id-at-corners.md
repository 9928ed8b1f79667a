# F17: a convoy that never parted got a new ID at corners

State: partly fixed

This is also K14's second ID.

**Found by** an independent tester (a model), with a customer's own stories: the script `customer/convoy-new-id-at-corners.py`.

**How it showed.** Of 100 convoys on country roads, 39 were reported as dispersed and came back under another ID, and 98 if every tracker reported each 30 s.

**Cause.** A late tracker's position is reckoned straight on past the corner, for up to four slices. Each of those is judged again three slices later. A group lingered for
only three slices, which covers one bad slice. Our own simulations had few sharp turns, so three had seemed enough.

**Fix.** The default of `linger_slices` is 8. A node with no such flag still starts in a cluster that was founded with 3 (`Settings::with_defaults_of`), and that cluster
gets the new value by `admin set`. So no node computes anything new until the operator says so, and no cluster version is needed.

| `linger_slices` | IDs a convoy, trackers at 1 to 30 s | all at 30 s |
|---|---|---|
| 3 | 1.58 | 3.86 |
| 4 | 1.19 | 2.89 |
| 6 | 1.03 | 1.40 |
| **8** | 1.02 | 1.07 |
| 10 or 12 | 1.02 | 1.05 |

On the six SUMO sets, 8 finds the same share of groups as 3, in the same slices. Precision is the same but for the city: 0.976 against 0.968 with harsh trackers, and 0.985 against 0.986 with mild ones. IDs a group fall by up to 0.02.

**Tests.** `a_convoy_keeps_its_id_round_corners` in `cli/tests/scan.rs` gives 33 IDs for 30 convoys, and 73 with the old default. A unit test in `core/src/settings` covers the starting.

**Cost.** A group's end comes 50 s later. One that disperses and whose trackers then go off within that time ends as `silent`. The shortest duration that is shared between reducers rises from 80 to 130 s (K24).

**What remains, and what failed.** Lingering longer gains nothing. Our first version of the test had every tracker at exactly 30 s and a corner every 100 s, and gave 58 IDs for 30 convoys with 8 or 12.
It gave 40 with no lateness at all. Each member's straight line between two fixes cuts the corner differently, by more than the slack allows, so the slice is wrong even when it is judged again.
The group then needs 3 new minutes. Mending that needs another rule: a wider slack at turns, or forgiving a slice. Either changes the definition, and neither has been tried.

**Expected failure.** `tests/known-bugs/scan/F17-slow-trackers-round-corners.py` gives 40 IDs for 30 convoys with no lateness, and 30 on a straight road.
