# K8: a log stays leaderless if a 0.3.0 leader alone had logged its own removal

State: fixed

**Found by** the author of the recovery, by reasoning. A tester did not meet it in 37 upgrades.

**How it showed.** It needs a cluster that is stopped for the upgrade in the moment that a single copy moves. The old holder has
the final membership, in which it has no vote, and the heir has only the joint one.

**Cause.** The heir needs the old holder's vote, and is refused for its shorter log. The old holder cannot stand.

**Fix.** A replica whose log holds its own removal, not known to be committed, judges a candidate by the entries before it. That
is safe, since nothing from that entry on is committed on its word: the new voters hold any that is, and the candidate needs their
majority too.

**Test.** `replica/src/group/tests.rs`: `a_leader_that_alone_has_logged_its_removal_votes_for_its_heir`. No run of 0.3.0 has
produced such a folder, so the log is built in the test.

**Cost.** None.
