# N353: a withdrawn node withholds its vote

State: fixed

**Found by** an independent tester (a model), in the fix of [F302](F302-follower-uses-up-the-ballast.md). No release has it.

**How it showed.** One disk of three was nearly full, and another node was stopped. No log had a leader until it returned, so the status and the feed stopped.

**Cause.** A copy withdraws if most of the others have room. A peer of which nothing was known counted as one with room.
And the others took the copy for stopped and paired up, after which it could stand in for neither. Mending the first alone changed nothing.

**Fix** (`node/src/base/withdrawal.rs`). A peer counts only if it is not down and has lately said that it has room. For 5 s after a start, one that has not yet been heard counts too,
so that a node does not spend its ballast before its first pulse is answered. A withdrawn copy still answers the probe for a missed voter (`replica/src/serve.rs`), so no pair forms.

**Test.** `a_full_node_takes_part_for_as_long_as_another_is_down`, in `node/tests/simulation/full/disk.rs`.

**Cost.** The copy catches up whenever a peer is away, which takes some of the room that it has left.

**Limits.** A copy that is so far behind that it needs a snapshot fetches none with under half of its reserve free. Its log then still waits for the other node, or for room.
