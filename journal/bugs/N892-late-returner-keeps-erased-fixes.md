# N892: a node that returns late keeps erased fixes

State: fixed. Found by an independent tester (a model).

**Steps.** Of five nodes, kill A, wait for its stand-ins, and erase one of its vehicles. Give `maintenance A --for 0`, so that its moves end. Give `maintenance B --for 2h`, kill B, and wait for its stand-ins. Start A.
After 75 s, A was `up`, held no log, and still had all its 16 files with the vehicle. Status had no line `erasing`. No export gave those fixes.
Without B's absence, the files were gone 15 s after A's start.

**Cause.** A [late returner](../a-reboot-is-no-loss.md) keeps the files of its former logs until no move is open, for up to a day. A wait for another node is an open move, and so is a long copy.
Nothing rewrites the files of a log that the node does not hold, and no log counts them. The manual says that a node which is down follows an erasure when it returns.

**Fix.** While it keeps a former log's files, the node asks a current copy which files that log still lists, and deletes the others (`history/former.rs`). It asks as soon as it learns that the log has left, and then every 15 s.
A rewritten file holds up the line `erasing` for 60 s, so the node's copy is gone before that line is. Expired files and drafts go the same way.

The first idea was to discard a log's whole folder if `journal/` has a new erasure for it. One vehicle would then cost a shard's whole history, and expired fixes would stay.

**What remains.** While a former log has no leader, its files stay as they are.

**Test.** `a_late_returner_deletes_the_files_that_an_erasure_has_rewritten_and_keeps_the_others`, in the simulation.
