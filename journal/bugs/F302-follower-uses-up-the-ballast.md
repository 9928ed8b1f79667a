# F302: a follower on a full disk uses up its ballast

State: open

**Found by** a review (by a model), as a lead, and shown by a developer (a model).

**How it shows.** One disk of three is filled by another program. Its node exits, and starts again in the room of its ballast. The other two go on saving positions, so it fills that room too, in 37 s in our run, and then cannot start.
Nothing is lost, and the cluster runs as with one machine down. The node comes back once there is room, or with an empty folder.

**Cause.** A copy must log all that its majority takes. The ballast lasts only where positions are refused, which takes two nearly full disks.

**Fix.** None has been built. Refusing positions for one full disk would turn the loss of a node into an outage. Keeping the node down with its ballast until the period is shortened leaves it too far behind to catch up in that room.

**Expected failure.** `tests/known-bugs/open/F302-follower-uses-up-the-ballast.py`, which needs a private mount namespace.
