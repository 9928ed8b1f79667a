# F302: a follower on a full disk uses up its ballast

State: fixed

**Found by** a review (by a model), as a lead, and shown by a developer (a model).

**How it showed.** One disk of three is filled by another program. Its node exits, and starts again in the room of its ballast. The other two go on saving positions, so it fills that room too, in 37 s in our run, and then cannot start.
Nothing is lost, and the cluster runs as with one machine down. The node comes back once there is room, or with an empty folder.

**Cause.** A copy must log all that its majority takes. The ballast lasts only where positions are refused, which takes two nearly full disks.

**Fix** (`node/src/base/withdrawal.rs`). Below three quarters of the disk's reserve, a copy neither hears its log nor speaks to it, as long as most of the others have room. To Raft those are lost messages.
The node stays up and says why it is not ready. The coordinator moves its copies as for a dead node. It returns once it has its reserve again.

Refusing positions instead would turn the loss of a node into an outage. A first floor, at half of the reserve, was too low: no snapshot is fetched there, so the node could never learn of a shorter retention.

**Tests.** `node/tests/simulation/full/disk.rs`, and `tests/known-bugs/cluster/fixed/F302-follower-uses-up-the-ballast.py`, which needs a private mount namespace.

**Cost.** The cluster is a copy short up to 768 MiB sooner. Heartbeats have one more field.

**Limits.** A disk that another program fills to its last byte in a moment still ends the node once, and it starts on its ballast. A lack of inodes withdraws nothing.
