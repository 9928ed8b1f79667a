# N34: a leader that has lost one link makes itself indispensable

State: fixed

**Found by** an independent tester (a model), with the script `core/half-cut-machine-takes-the-cluster-down.py`.

**How it showed.** Node 0 lost its link to node 2 for 15 s, and then died. All alerts and a third of ingest stopped until it returned, although
nodes 1 and 2 were well and connected. 0.5.0, which has no pairs, held.

**Cause.** A leader paired up as soon as it alone had missed a voter for 10 s.

**Fix.** The follower probes the voter that its leader misses, in the leader's stead, and says in its answers what it has found. A pair needs both to
miss the third, and is lifted as soon as either reaches it. Only the time at which the two steps are proposed has changed, and safety does not rest on that.

**Tests.** `replica/tests/cluster/half_cuts.rs`: 60 seeds of one-way, two-way and moving cuts around one machine, with three and five voters, and a story in which
the third returns to the follower alone. Both were seen to fail without the fix. The fault runner has `link-cut-then-down`.
In the tester's script ingest stalls for 0.3 to 0.4 s, where it did for all of the 40 s watched.

**Cost.** While the link is cut there is no pair, so a restart of the node in the middle stops that log until it is back. A follower makes one small call
for each log every 300 ms while a voter is missed, also once there is a pair.

**What was ruled out.** Handing the lead to the node that reaches both. It does not help while that node is unfit to lead, and a pair could form meanwhile.
