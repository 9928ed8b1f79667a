# F71: one `retry` row stops the MQTT bridge for the whole fleet

State: fixed

**Found by** an independent tester (a model), on clients, with the scripts `clients/bridge-one-shard-stalls-all.py` and `clients/bridge-full-fleet.py`.

**How it showed.** While a few shards had no leader, over half of the healthy shards' fixes ended as `late`. On a full cluster, one new vehicle stopped the bridge for good.

**Cause.** Three things in a row. A round was repeated until its last row was settled, with no other round meanwhile. Acknowledgements kept their order, so a waiting
message would have filled the broker's window anyway. And a full shard said `retry` to a newcomer before it looked at the time, so that row never ended.

**Fix.**

- Rows are tracked one by one. Those to repeat go in requests of their own, and several requests may be under way, since each takes 2 s while a shard has no leader.
- Once a message has waited for 2 s, settled ones are acknowledged past it. None is acknowledged before it is settled.
- A newcomer's fix that is late or too far ahead gets that verdict.

MQTT 5 asks for acknowledgements in order, and we break that on purpose. In order, the bridge passes one window for each life of a stuck row: 16,384 messages in 55 s, or 300 a second, and far fewer on a broker with a
small window. A broker that objects can only close the connection and send again. We tried Mosquitto alone. A message is never acknowledged past an older one with the same packet number, in case the broker has reused it.

**Tests.** `a_fix_that_must_wait_holds_up_no_other_and_is_not_acknowledged`, in `cli/tests/processes/bridge.rs`, sends more than a window past a stuck fix, kills the bridge, and expects that fix again.
`bridge/src/held.rs` tests the order, and `node/tests/simulation/full.rs` the newcomer's verdicts.

**Cost.** Two fixes that conflict can change places if the first one's request takes over 200 ms.

## The full window

After that fix, the stuck messages themselves still filled the window. With 1,000 messages a second and one shard in twelve down, that took about three minutes, and then the rest waited too.

**Fix.** `bridge/src/bypass.rs`. Once a message has waited for 2 s, the bridge opens a second connection with no session, and subscribes at QoS 0, which has no window. A message that the session has not brought
a second later is sent to the cluster, for up to 10 s. The bypass acknowledges and records nothing, so the promise still rests on the session alone. It remembers digests of the last 400,000 to 800,000 messages
that it has saved, so that their copies from the session are not recorded as `late`.

**Test.** `a_window_full_of_waiting_messages_holds_up_no_other`, in `cli/tests/processes/bridge.rs`. The script `window-and-rivals.py`, which was the expected failure, passed unchanged.

**What was ruled out.** A window of 65,535 only delays the stop. Calling a row `late` in the bridge frees 300 places a second at most, and needs settings that a token for ingest cannot read.
Acknowledging stuck messages and keeping them in memory breaks the promise at a crash. A spool on disk would make the bridge a second store.

**Cost.** During a stall the broker sends each message twice, and the digests can take some tens of MiB. The broker must accept a second client ID. What is published after the window has filled, but
before the second connection has subscribed, waits for the session. That is at most about 2 s of messages, and none unless the window fills in that time. A fix that only the bypass has saved is recorded
as `late` if the bridge restarts or has forgotten it.
