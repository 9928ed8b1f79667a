# N892: a node that returns late keeps erased fixes

State: open. Found by an independent tester (a model).

**Steps.** Of five nodes, kill A, wait for its stand-ins, and erase one of its vehicles. Give `maintenance A --for 0`, so that its moves end. Give `maintenance B --for 2h`, kill B, and wait for its stand-ins. Start A.
After 75 s, A was `up`, held no log, and still had all its 16 files with the vehicle. Status had no line `erasing`. No export gave those fixes.
Without B's absence, the files were gone 15 s after A's start.

**Cause.** A [late returner](../a-reboot-is-no-loss.md) keeps the files of its former logs until no move is open, for up to a day. A wait for another node is an open move, and so is a long copy.
Nothing rewrites the files of a log that the node does not hold, and no log counts them. The manual says that a node which is down follows an erasure when it returns.

**To try.** Discard a former log's files as soon as the node's `journal/` has an erasure for that log which the node's last catalog had not finished.
