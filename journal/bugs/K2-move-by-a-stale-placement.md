# K2: a copy that moves away and back can be deleted while it votes

State: fixed

**Found by** the simulation, and for the case that was left, the author of the first cure by reasoning. See [a copy that moves
away and back](../moving-a-copy-back.md).

**How it showed.** The remaining case was not seen in a run. A leader and a newcomer have both missed a later move, and the voter
that knows of it is down. The leader gives the newcomer a vote, and that node then learns that it should delete its copy.

**Cause.** The leader asked only the voters and the newcomer whether its placement was the latest, and took a silent voter for
agreement.

**Fix.** It also asks the coordinator, which confirms its own lead before it answers, and it acts only if its term has not changed
meanwhile. A later move can then be completed only by this leader or by one that has deposed it.

**Test.** `simulation/moves.rs`: `no_copy_moves_by_a_placement_that_the_coordinator_cannot_confirm`. It shows that the question is
asked, and does not stage the whole loss. Seeds 3061, 34069, 36167 and 36230 now run in
`promises_hold_for_seeds_that_once_failed`. The code has changed since they failed, so they take other courses: they are no proof
against the old faults, and the cause of 34069 stays unproved.

**Cost.** No copy moves while there is no coordinator. The question waits for cluster version 2.
