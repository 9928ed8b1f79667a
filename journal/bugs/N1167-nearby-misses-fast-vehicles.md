# N1167: `nearby` misses fast vehicles with slow trackers

State: open. No fix has been tried. Found by an independent tester (a model).

**How it shows.** Of 20 vans that pass 5 m from the place and report every 60 s, it lists 14 at 150 km/h and 6 at 180 km/h, and does not say so.

**Cause,** as read. `Search::keeps` (`core/src/nearby.rs`) drops each fix that is over `SLACK_M`, 2,000 m, beyond the radius. A longer leg then lacks one end.

**To try.** Derive the slack from `gap_ms_max` and `speed_mps_max`, or keep the neighbours of each kept fix.

**Test.** [`open/N1167-nearby-misses-fast-vehicles.py`](../../tests/known-bugs/open/N1167-nearby-misses-fast-vehicles.py), an expected failure.
