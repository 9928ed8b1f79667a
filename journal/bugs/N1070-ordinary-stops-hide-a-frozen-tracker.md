# N1070: ordinary stops of other trucks hid a frozen tracker

State: fixed, up to about 500 such stops a second. Found by an independent tester (a model), on a cluster.

**How it showed.** Among 15,000 watched vans that stop every five minutes, and whose trackers hold their position, 6 of 20 frozen trucks raised no `frozen`.

**Cause.** A slice examined the latest 256 trackers that repeat a position. One that missed its slice was pushed back for as long as the rush lasted.

**Fix.** The bound is now what it was meant to limit: 256 hours of track. A new repeater needs under three minutes, so over 5,000 fit. That is 100,000 watched vehicles that each stop every three to four minutes.

**Cost.** The worst read is as long as before, but a busy fleet now has every stop read. That was not measured beside millions of other vehicles, whose blocks share the files.
Ruling out gentle stops by their last fixes would spare only quick trackers, and was not built.

**Test.** `hundreds_of_stops_in_each_slice_*` in `triage/tests/guard/crowds.rs`, which failed first.
