# N1069: a new MQTT session hid an SOS

State: fixed. Found by an independent tester (a model), with Mosquitto.

**How it showed.** A tracker without GPS repeated its last two fixes before each SOS without a time. After the broker and the bridge had restarted, its next press paged nobody.

**Cause.** Any two rising times made an anchor, even if both lay before the session. The new session counted from that anchor again, and gave the press the ID of the first.

**Fix.** Only a time after the connection's start is an anchor. That came with [the other doubts](../repeated-alarms.md#in-doubt-a-person-is-told).

**Test.** `a_tracker_that_repeats_two_old_fixes_*` in `bridge/src/mqtt/tests/two_bridges.rs`.
