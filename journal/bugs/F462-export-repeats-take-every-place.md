# F462: can one `export` at a lone URL take all of a node's places for exports?

State: not a bug

**Found by** a developer (a model), who read the fix of [F291](F291-readers-fail-behind-a-balancer.md).

**The suspicion.** An export is asked for again after 3, 9, 21 and 45 s, and a node has four places.

**Why not.** It is repeated only until an answer begins, and a node begins that before it reads anything. What comes first has limits of 1, 2 and 2 s, so at most one repeat overlaps, for 2 s. With none, one and two of three nodes paused, a proxy counted one request in up to 55 s, and another reader's 31 exports all began within 2.1 s.
