# K21: two bridges with the default client ID evict each other

State: fixed

**Fix.** The harm was the newcomer's acknowledgements, so it now gives none until it has held a session that it found for 3 s (`bridge/src/claim.rs`). The holder is back within 1 s.
After three such evictions the newcomer stops with an error, and the holder has had every message. Tests: the last two in `bridge/src/tests.rs`, and `tests/known-bugs/bridge/fixed/window-and-rivals.py`.

This replaces a second session under an ID made from the URLs, which served only the default ID and left both clusters a gap of 4 s. We had ruled out stopping, lest a bad network stop a lone bridge.
But that takes three closes in a row, each within 3 s of a successful login, at the very start, and the session keeps its messages meanwhile.

**What cannot be known.** A bridge that starts while the holder is stopped or cut off looks to the broker, and to itself, like the holder's restart. It gets the session. If the other returns, one stops after 20 evictions.
A newcomer's filters also stay in the session, and the holder records their messages as unwanted.

The rest of this file describes earlier code.

**Found by** the developers (models), in use with Mosquitto. [The bridge's entry](../mqtt-bridge.md) has the earlier reasoning.

**How it showed, and the cause.** They share one session, and each takes it from the other every second. The broker sends again what was not acknowledged, so by itself that loses nothing. Reading the code, we found three ways in which it does:

| the two bridges | what was lost | now |
|---|---|---|
| have different `--topic`s | each refused and acknowledged the other's messages | such a message is held until the connection has lasted 10 s, which it never does with a rival |
| need over a second for a request | neither ever acknowledged anything | after two evictions in a row, a bridge stays away for 4 s |
| feed different clusters | each cluster gets a part | **open** |

**Test.** `bridges_with_one_id_do_not_refuse_each_others_messages`, in `cli/tests/processes/bridge.rs`. `tests/known-bugs/bridge/window-and-rivals.py` shows what is open.

**What we did not build.** A default ID made from the cluster and the filters would part them. But it leaves the waiting messages behind at the upgrade, and at each change of a filter or restore, for users who have done nothing wrong.
Stopping at an eviction would be clean, but Mosquitto 2.0.11 gives no reason when it closes, so a bad network would stop a lone bridge.

`--share` on Mosquitto still deals to a dead bridge. That is the broker's rule, and the flag is off by default.

**Cost.** A message under an old filter is recorded up to 10 s later. Rivals delay fixes by up to 4 s, and may record as `late` what the other has saved.

**Tried and undone.** A [second connection](F71-one-retry-stops-the-bridge.md#a-fix-for-the-full-window-which-we-undid) under an ID of its own gave each cluster every message while both
bridges ran. It [lost messages on some brokers](F213-second-connection-wipes-the-session.md). Moving to another ID only after an eviction would let a bad network strand a lone bridge's queue.
