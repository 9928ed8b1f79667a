# N101: of two MQTT bridges with one spool folder, the first to restart takes the other's messages

State: fixed

**Found by** an independent tester (a model), with Mosquitto.

**How it showed.** One bridge read the other's 50 acknowledged messages with its own `--vehicle-from-topic`, stored them under one vehicle, and deleted the file.

**Cause.** Any unlocked file in a named folder was taken. Its head named only the cluster's URLs.

**Fix.** The head names the broker, the client ID, the URLs, and a digest of the token and the flags for reading. A bridge takes a file of its own session,
or one that it would read and send just as its writer would. It names any other, and leaves it. The client ID alone would not do, since bridges to two brokers may share one.
The head is judged before the lock is taken: otherwise an owner that started at that moment would pass its file over.

A file of 0.6.0 in a named folder goes to a bridge whose filters cover all its topics. Two bridges with the same filters cannot be told apart for such a file.

**Test.** Seen to fail with the fix switched off: `a_bridge_leaves_the_messages_that_it_could_misread_or_misdirect`, and `a_file_of_0_6_0_goes_to_the_bridge_that_has_its_topics` on a file that 0.6.0 wrote, in `bridge/src/mqtt/spool.rs`.

**Cost.** A new head, and each file is read twice at the start.
