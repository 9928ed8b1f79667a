# F450: a message that needs over 20 s on the broker's link stops the bridge for good

State: partly fixed

**Found by** an independent tester (a model), on clients: the script `F450-large-message-wedges-the-bridge.py`.

**How it showed.** A message of 862 kB needed 26 s. The bridge reconnected every 20 s, and the broker began it again. None of 12,090 fixes was saved or refused.

**Cause.** The MQTT client ends a connection whose ping is unanswered for 10 s, and the answer queues behind the message.

**Fix.** `bridge/src/patience.rs`. Any packet counts as the answer. After a connection has ended in silence, the next waits four times as long, until a ping is answered. The script then saved all 12,090.

**Tests.** `a_message_that_takes_longer_than_two_pings_arrives_in_the_end` and `messages_that_keep_coming_stand_for_the_answer_to_a_ping`, in `bridge/tests/connection.rs`.

**What is left.** The first try still wastes up to 20 s, which can make such a message `late`. It is then recorded, and the bridge goes on. The first test shows the second connection.

**What was ruled out.** Counting bytes as life, which would be right: the MQTT client hides its socket, so the bridge would have to relay it and do the TLS itself. A longer limit for every connection: a dead link would then make all fixes late.
