# F450: a message that needs over 20 s on the broker's link stops the bridge for good

State: fixed

**Found by** an independent tester (a model), on clients: the script `F450-large-message-wedges-the-bridge.py`.

**How it showed.** A message of 862 kB needed 26 s. The bridge reconnected every 20 s, and the broker began it again. None of 12,090 fixes was saved or refused.

**Cause.** The MQTT client ends a connection whose ping is unanswered for 10 s, and the answer queues behind the message.

**Fix.** `bridge/src/pulse.rs`. Any byte counts as the answer. The MQTT client hides its socket, so the bridge counts how often it is woken while it waits for one event.
Its timer and its requests each give an event, so a second wake means that the socket has moved. The script saves all 12,090 on its first connection.

**Tests.** `a_message_that_takes_longer_than_two_pings_arrives_at_the_first_try` and `messages_that_keep_coming_stand_for_the_answer_to_a_ping`, in `bridge/tests/connection.rs`. The first used to expect a second connection.

**Cost.** It relies on how `rumqttc` waits. The first test and [F511](F511-second-dead-link-is-waited-out.md)'s show it if a new release differs.

**What we tried first.** After a connection had ended in silence, the next waited four times as long. The first try still wasted 20 s, and it caused F511.

**What was ruled out.** Relaying the socket, for which the bridge would have to do the TLS itself. A longer limit for every connection: a dead link would then make all fixes late.
