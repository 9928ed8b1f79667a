# K25: a very large slice reaches readers after more than 10 s

State: partly fixed

**Found by** the developers (models), in [runs with large slices](../large-slices.md) and [under overload](../fault-results-0.3.0.md#under-overload).

**How it showed.** A slice of a million events, or one in which 2 million parked vehicles with IDs of 128 bytes form groups, reached readers 13 to 17 s after its close.

**Cause.** A slice is published whole, and a reader gets all of it through one node.

**A slice that never finished.** A stage that is long on every node already got more time with each attempt. But one that was long on a few, as when one jam is most of a slice, did not: those nodes
were blamed as stragglers after about 10 s, and the next attempt gave the part to another, for ever. Once a slice is 10 s late, each attempt that is given up for stragglers now doubles the wait for them
(`node/src/slice/suspicion.rs`). Earlier attempts are as quick as before. The test is `a_slice_is_published_however_long_a_part_of_it_takes` in `node/tests/simulation/slowness.rs`.
Without the fix it publishes nothing in 50 minutes. Its first form slowed two nodes of three, and passed without the fix, since the third took all the work. It now slows every copy of one shard.

**What remains** is the delay, which only more speed would mend.

**Expected failure.** `tests/known-bugs/stress/K25-large-slice-is-late.py` puts those 2 million vehicles in one group. A reader had it after 10.8 s, on a busy machine, against 0.2 s
for a slice with no group. That is a narrow margin, and a quiet machine may not show it. In yards of five, 400,000 groups took only 6.1 s. A million events have no script.

CI runs `open_k25_*`, in `node/tests/simulation/large.rs`. It scales the slice and the links down by 1,000, and leaves time as it is: 1,000 groups of five, with IDs of 128 bytes, over links of a megabit.
Once that slice is published, a node without a copy takes 15 s to get it. That shows the transfer, and not the work of making the slice.
