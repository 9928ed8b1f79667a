# N1024: an outage made groups of lanes that stood side by side

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** In four lanes, 80 m apart, 15% of the trackers stopped. Nine pieces started as groups.

**Cause,** by reading. A piece's former neighbours took in the next lane, which was heard, so too few seemed to be missing.

**Fix.** [A piece that stands](../one-share-a-vehicle.md) within 300 m of its crowd is held back while any fellow is missing. Lanes that drive are held for 270 s at most.

**Test.** `standing_lanes_side_by_side_*` in `reference/tests/outages.rs`.
