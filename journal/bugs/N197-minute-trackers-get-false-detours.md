# N197: trackers at 60 s get false detours in towns

State: fixed

**Found by** an independent tester (a model).

**How it showed.** With a whole fleet at 60 s, about 50 of 1,400 honest trips raised `detour` while their road was new. Before [N95's fix](N95-minute-tracker-gets-no-detour.md), as many raised a false `fast`. One wild fix at 45 or 60 s raised one in about 3% of trips.

**Cause.** A fix had to lie on a learned street, with that street's heading. But sparse trails cut corners, so true fixes lie off them, and a leg round a corner has no street's heading.

**Fix.** A sparse tracker's fix counts only if its company came nowhere near, however far it seems to have gone off the streets. Judging so lost 3 of 100 thefts, which were let go after four looks and so two fixes. A suspect now has four legs.

On random ways through towns, with corners 300 to 1,300 m apart. The rule was chosen on these seeds.

| trips with a route alert | 0.6.0's rules | before | now |
|---|---|---|---|
| of 2,000 honest ones on a new road, all at 30 s | 8 | 9 | 9 |
| the same at 45 s; 60 s | 7; 0 | 62; 132 | 0; 0 |
| of 400 with a wild fix while driving, at 45 s; 60 s | 52; 2 | 36; 46 | 2; 2 |
| of 100 thefts, at 45 s; 60 s | 68; 0 | 98; 100 | 98; 100 |

So such trackers now err about as often as those at 30 s.

**Test.** `a_fleet_at_60_s_learns_a_way_through_a_town_without_alerts`, in `routes/tests/routes/trackers.rs`, was an expected failure. `a_theft_in_a_town_is_reported_with_a_sparse_tracker` guards the other side.

**Cost.** A sparse tracker's detour must lead about 500 m from the usual way.
