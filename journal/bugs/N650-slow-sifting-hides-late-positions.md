# N650: with a node down, slow sifting hides late positions that repeat nothing

State: fixed. [The sifting](../expired-repeats.md) no longer hides a row that it has not judged, and deletion waits for it. No release had this.

**Shown by** an independent tester (a model), in two runs of two, with a clock 25 times as fast. It has not been run at real speed.

**Steps.** Start three nodes with `--clock-speed 25` and no store, and order `retain 20min`. Every 0.4 s, send timely fixes of 30 vehicles, 20 repeats, and 20 new late
fixes that are 1 to 22 minutes old. After 50 s, kill one node and leave it down. Compare `export --late` with the answers for 45 s.

**How it shows.** Rows that were answered `kept` leave the export as retention passes their own time, though they were received within the period.
The runs lacked 540 and 511 of some 1,900 that were sent in the outage. Of those, 299 and 284 were under 18 minutes old on arrival, and one was under 7.
With outages of up to 15 s, only rows within two minutes of the period's end were hidden, which is [N523](N523-unjudged-alarm-comes-back.md).

**Likely cause,** from the code and from counts of the lists' files. Each edit waits 2 s of real time for the dead node, in `spread`. A step then outlasts the wait for
late rows, so a busy shard never leaves `catch_up`. `sifter::run` joins all of a node's shards, so the others are not sifted again meanwhile. Their rows are doubted, and later listed for good.
At real speed that takes steps that last about 1/256 of the period, or ten minutes if that is less.

**Fix.** Give each shard a loop of its own. Showing a row that could not be judged would end the loss whatever delays the sifting, and let some repeats come back.
