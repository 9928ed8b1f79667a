# F192: an object store cannot be turned on by a rolling restart

State: fixed

**Found by** an independent tester (a model), on the operator's tools: the tester's script `operator2/store_cannot_be_rolled_in.py`.

**How it showed.** A minute after the first node had the option, the cluster stopped being whole, with "too few copies can store a new file". That node uploaded and read back one file about 15 times a second.

**Cause.** The other holders could not find the object, which counted as a failure of compaction. The upload was forgotten at each try, and so made again.

**Fix.** An upload is kept, and waits while any holder answers that it cannot find it. A majority was enough before. That would not do now: after the second node, history would move, and the third
would have the problem of [F193](F193-node-without-the-store.md), and keep the restart from reaching it.

**Test.** `a_store_is_turned_on_node_by_node`, in `simulation/compaction/lost.rs`.

**Cost.** If a node never gets the option and its logs have no objects yet, their history stays on the disks, which status at first did not say ([F209](F209-typo-stops-uploads-in-silence.md)). A holder that does not answer delays each move by 2 s.
