# F252: one node that refuses at once holds a sender's backlog to a trickle

State: fixed

**Found by** an independent tester (a model), who was checking the fix of F219, with the script `clients3/one-refusing-node-starves-the-backlog.py`. It was never released.

**How it showed.** One node was not ready, and another hung for 25 to 35 s. Up to 14,162 of 50,000 fixes were unsent and 3,006 `late`. The builds before lost none.

**Cause.** Any 503 set a batch aside. Such batches never rested the node that refused them, and its refusals braked the repeats to all nodes.

**Fix and test.** Those of [F248](F248-new-fixes-starve-the-backlog.md): a 503 of this kind no longer sets a batch aside. The script passes.

**Cost.** See there. Batches that a full cluster puts off still go that way, and nobody has tried them beside a node that is not ready.
