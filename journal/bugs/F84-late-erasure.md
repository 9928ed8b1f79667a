# F84: an answered erasure runs again, and takes fixes that were saved since

State: fixed

**Found by** an independent tester (a model), following a lead, with the scripts `leads/late_erase_call.py` and `leads/late_erase_call_real_tcp.py`.

**How it showed.** The call to the shard's leader hung on a slow link, was made again through a third node, and was answered. The first then arrived too.

**Cause.** The call meant "all that you have now", so its effect depended on when it arrived.

**Fix.** Two calls. `FindBound` only reads the time of the shard's latest fix, and `EraseBefore` carries that bound. Both need cluster version 2,
so the old call is used, with its fault, while a node of 0.4.0 remains.

**Test.** `calls_that_arrive_again_long_after_an_erasure_change_no_export`, in `node/tests/simulation/compaction/waits.rs`. It records every call between the nodes for two seconds
round an erasure, and delivers all of them again ten seconds later.

**Cost.** One more round trip for an order.

## The other calls

We read each call that changes something, for what a late copy would do.

| call | a late copy |
|---|---|
| fixes | is a repeat, or `late` |
| `Seal`, `Stage`, `Advance` | names its slice. A late `Advance` does put back an older list of coming settings, but the list is read only by the next `Advance`, which brings its own. |
| an annex's `Store` | is ignored once the slice is whole. Before that it can make a newer attempt fail, which is then made again. |
| orders | carries the topology's version. `trust-clock` does not raise that, so a copy can vouch for the clocks a second time, at its arrival. That is left as it is. |
| `TakeCut`, `SaveCut` | can make a later backup fail with an error, and cannot mix two |
| `Prepare`, `Suspect`, `Hold`, `Lease` | fetches, checks or keeps a file for up to a minute |
| records and ledgers | is known by its token, among the latest 4,096 changes. One that was overtaken by more than that was made again, unless it named a version. Each copy now notes how far it has forgotten each sender's tokens, and a leader refuses such a call. The test is in `node/src/control/records.rs`. |
| route inputs | is known by its digest, among the latest 4,096 requests. One that is overtaken by more than that is taken again. A tester has since shown that, as F99. |
