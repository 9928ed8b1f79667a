# F511: a broker's link that dies twice in a row stops the bridge for 80 s

State: fixed

**Found by** an independent tester (a model), on clients: the script `F511-second-dead-link-is-waited-out.py`. It was never released.

**How it showed.** The link lost its connections in silence, and again 5 s after the bridge had reconnected. The next connection came 76 s later, and about 30 of 110 fixes were `late`.

**Cause.** The first fix of [F450](F450-large-message-wedges-the-bridge.md) could not tell a dead link from a large message, so it waited four times as long after each silence.

**Fix.** `bridge/src/pulse.rs` tells the two apart, as F450 describes. Every connection has the same limit again.

**Test.** `each_silent_connection_is_given_up_after_two_pings`, in `bridge/tests/connection.rs`.
