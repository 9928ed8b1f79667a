# F156: one stuck pulse keeps a node from following a sound peer

State: fixed

**Found by** the simulation: seed 6 of `a_congested_link_holds_up_nothing`, once the fix of [F151](F151-whole-before-a-backup-is-possible.md) had shifted its timing.

**How it showed.** 90 s after a congested link had recovered, a node was still not ready, with no leader for the two logs that the other end led. Its copies were current, and no answer was wrong.

**Cause.** A node has one pulse under way to each peer, and its wait counts as the round trip. One had set out behind minutes of backlog. So the peer stayed a straggler, whose lead gets no loyalty, although newer messages passed at once.
The simulated link lets those overtake the backlog. A real one does so only if the stuck call is lost without its connection failing.

**Fix.** A pulse is given up after 5 s, and another is sent. Its wait counts until that one is answered.

**Test.** That seed, unchanged.

**Cost.** Over a link whose round trip is longer than 5 s, a peer's word is no longer heard at all. It was already too old for its clock to count.
