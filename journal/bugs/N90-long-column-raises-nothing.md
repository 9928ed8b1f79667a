# N90: a long moving column raises no alert

State: fixed

**Found by** an independent tester (a model), with `scan --triage` and on a cluster.

**How it showed.** 51 vehicles 30 m apart, 60 at 40 m and 130 at 20 m, all at 54 km/h, were a `crowd` in the feed and never an alert.

**Cause.** `Look::of` gives nothing unless most members are within 300 m of the middle one. That test tells a small standing group from one that
has parted. Triage applied it to crowds too, so the speed of one that is over 1.2 km long was never tested.

**Fix.** `Look::of_crowd` asks only that most members are heard. A crowd that scatters still raises nothing, since its speed is the median of its members' velocities as vectors.

**Test.** `a_long_column_is_raised_if_it_drives_and_not_if_it_crawls`, in `cli/tests/convoy_alerts.rs`: up to 400 vehicles and 14 km, round a corner, with trackers at 1 to 30 s that are up to 44 s late.

**Cost.** A long jam whose vehicles all move at 25 km/h or more is a moving crowd, as a short one always was.
