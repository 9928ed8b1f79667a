# N1107: an SOS from a wrong clock loses its position if it waits in Kafka

State: fixed. Found by an independent tester (a model).

**How it showed.** A tracker whose GPS week had rolled over sent an SOS with a good position. After two minutes in the topic, it was stored and paged at (0, 0).

**Cause.** The bridge gave it its record's time by making a new row without a position.

**Fix.** Only the time changes.

**What remains.** With `LogAppendTime`, a bridge that dies between the page and its commit, and stays away for two minutes, sends the row again under another time. That pages twice.

**Test.** The test of `Dating` in `bridge/src/kafka/tests.rs`.
