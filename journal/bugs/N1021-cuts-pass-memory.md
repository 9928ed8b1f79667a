# N1021: cuts took nodes far past their memory

State: fixed. Found by an independent tester (a model), on a cluster.

**How it showed.** With a busy port and no outage, nodes of 512 MiB reached 1,878. An outage of 100 s in depots took nodes of 1,024 MiB to 1,675, and 85% of all rows went unsaved for 17 minutes.

**Cause.** A vehicle kept 56 bytes for each cut, up to 108 of them, and all were sent to a reducer in each slice.

**Fix.** [A vehicle has one share](../one-share-a-vehicle.md#cost), of 24 bytes. That entry has the figures.

**Test.** `a_crowd_that_is_cut_in_every_slice_*` in `reference/tests/outages.rs`.
