# N750: an outage of slow trackers on a tight bend can still give an alert

State: open. It is what is left of [N662](N662-outage-on-a-bend-makes-convoys.md): 1 of 500 random columns.

**Since [one share a vehicle](../one-share-a-vehicle.md),** which replaced the rule that is described below, it is far more frequent: 16 of 40 such columns. If at most 50 are heard, their largest piece is a convoy after a minute.
The rate `outage-bend` in [the page of error rates](../../docs/quality.md#outages) holds it, in place of the steps below.

**Steps.** `CONVOY_SEEDS=2132..2133 cargo test -p convoy-reference --test outages long_bend`

192 vehicles drive at 21 m/s on a bend of 521 m, with a fix every 30 s. 63% fall silent for 67 s. A small group or a warning comes about 50 s after the outage began.

**Cause,** from the reference's `holds`. The witnesses are not asked. Five are a cluster by themselves while most of their neighbours are 5 to 70 m away, and have not been unheard yet.
So under a quarter are missing, and the five "have left them". Those neighbours are probably still reckoned, with means far off the bend.

**A fix that lost.** Count any neighbour within 60 m as absent, and not only one that is back. That mends this seed, and changes no delay of 200 fives that leave a crowd.
But it changes traffic without an outage: 3 of the 280 starts in SUMO's harsh city come otherwise or not at all, and 7 of 246 with a fifth out.

**To try.** Tell a cut which members are reckoned. That would also mend the second kind of [N851](N851-outage-on-hairpins.md).
