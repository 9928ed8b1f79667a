# N1020: an outage in a port held every alert for minutes

State: fixed. Found by an independent tester (a model), on a cluster. Release 0.6.1 does not have it.

**How it showed.** A port of 40,000 had been busy for 12 minutes when four in five of its trackers stopped. Single slices then took 76 to over 104 s. A standing crowd of 200,000 did the same with one cut.

**Cause.** Each arrival that switched off had the whole crowd cut again, and each piece was judged against all members of all cuts. The coordinator gave the attempt up and began another, while the first went on computing.

**Fix.** [A vehicle has one share](../one-share-a-vehicle.md), and a cut is gone through once for all its pieces. A reducer stops at its next block once its attempt is given up. One block, or a cell's clustering, still runs to its end.
The port's slowest alert takes 0.6 s, and the crowd's 0.3 s. The price is more false groups in long outages.

**Tests.** The fault scenario `busy-port`, which the earlier rule fails; `a_reducer_stops_once_*` in `detect/tests/reducers.rs`.
