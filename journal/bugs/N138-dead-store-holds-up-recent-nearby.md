# N138: one search of a hung store holds up `nearby` for recent times

State: fixed

**Found by** an independent tester (a model), with the script `dead-store-holds-up-recent-nearby.py`. It came with the fix of N98, and no release has it.

**How it showed.** While one search waited for old history, a search of the last minute got no answer in 20 s, and once in 200 s. Alone it takes 0.1 s.

**Cause.** Each shard's scan took room for the most that it might keep before it read anything. Three waiting scans filled a node of 2 GiB.

**Fix.** A quarter of the room is shared, and scans take it as they keep fixes. Only a scan that finds it used up waits for a whole turn. The bound on memory is the same.

**Test.** `stalled_scans_hold_up_no_small_one_and_large_ones_take_turns`, in `node/src/read/nearby.rs`. It tests the new type, so only the script was seen to fail on the old code.

**Cost.** Turns have three quarters of the room. A search that keeps very many fixes can still wait behind another such, which may be waiting for the store.

**Weighed and dropped.** Taking all room as fixes are kept: scans that wait for more would deadlock, and refusing them would fail a large search each time.
