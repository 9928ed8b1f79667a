# F98: a destination that was declared just after a long stop lapsed at once

State: fixed

**Found by** an independent tester (a model), on the core, with the script `core/destination-lapses-after-stop.py`.

**How it showed.** A cluster came back after 25 hours, and took a declaration while it was still publishing the slices from before. The truck then went elsewhere, with no alert.

**Cause.** An input is dated by the slice in hand, and a destination's 24 hours run from there. Skipping the stop aged it by the whole stop.

**Fix** (`node/src/routes/inputs.rs`). The coordinator answers a declaration with a 503 while it is over 15 minutes behind.

**Test.** `a_destination_declared_as_the_cluster_comes_back_is_not_aged_by_its_stop`, in `node/tests/simulation/clocks.rs`.

**Cost.** Declarations must be retried for the seconds of the catch-up. One can still lose up to 15 minutes of its day.

**Not taken.** Storing each declaration's own time. That changes three formats, and the declaration would still apply to the old slices, where a trip from before the stop could use it up.

**A lead that was no bug.** Positions too are refused just after a long stop, with a 429, since over 30 closed slices wait. The slices in which trips fall silent, about 5 minutes' worth, must be run before the rest can be skipped.
With 10,000 vehicles and a stop of 100 minutes, ingest was back 3.7 s after the start.
