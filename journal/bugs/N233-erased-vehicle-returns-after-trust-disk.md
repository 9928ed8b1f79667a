# N233: erased vehicles return after `trust-disk`

State: fixed, if the store or any node that took the erasure is left

**Found by** an independent tester (a model).

**How it showed.** A node missed ten erasures, and was trusted after its peers lost their disks. The export had two of the vehicles again, with no warning.

**Cause.** Only a restored log replayed the nodes' journals.

**Fix.** `node/src/history/recall.rs`. A leader whose voters are a minority of its placement asks every node and the store for their journals, and repeats what it lacks.
Until then it serves no fix and takes no new voter, so neither a restart nor a new leader skips the step. A node that does not answer within 2 s is asked again while that copy leads.
A leader on a trusted disk that has kept its voters asks 16 nodes, and holds up no read.

**Test.** `simulation/recall.rs`, and `tests/known-bugs/cluster/fixed/N233-*.py`.

**Cost.** One call to each node, and up to 2 s before such a log is read.

**What no fix can reach.** With three nodes and no store, the survivor's disk is the same whether or not the two lost ones took an erasure.
