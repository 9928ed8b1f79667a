# N332: a new Kafka group raised old alarms as today's, if they had no usable time

State: partly fixed where a record can be told from a live one

**Found by** an independent tester (a model), on the connectors.

**How it showed.** A topic had two records of a month ago: an SOS with no time, and one from a clock at 1980. A new group raised both today.

**Cause.** The cluster dates such an alarm by its arrival, and the bridge ignored the record's timestamp.

**Fix** (`bridge/src/kafka/dating.rs`). The bridge sends the alarm with the record's time, if that is from two minutes to ten years ago, and either
the broker gave it or the record was there before the group's first commit. One that is over seven days old is then refused, and recorded.

**Test.** `only_a_timeless_alarm_from_before_the_group_is_dated_by_its_producer`.

`open_n332_*` are expected failures for what stays: in `cli/tests/processes/bridge.rs` for MQTT, in `bridge/src/kafka/tests.rs` for Kafka, and in `formats/tests/formats/keys.rs` for a row that has [a current time too](N421-nested-old-sos-is-dated-now.md).

**Cost.** A bridge asks Kafka three more questions before it reads, for up to 10 s. Such an alarm loses its position.

**What stays.** A bridge that starts when its group has offsets trusts no producer's timestamp. So a replay, or a second bridge amid the first backlog, still raises old alarms.
Their records are those of a live SOS from a producer whose clock is a month behind, written while the bridge was down, and that must not be lost.
A topic with `LogAppendTime` has neither fault. A retained MQTT message has no timestamp. Its flag says only that it was published before the subscription, a month or a second before.
The packet is the same for both, and the second is a live SOS, so no fix is possible.

**What was ruled out.** Keeping the end of the old records in the commits' metadata: `krafka` 0.28 writes that, but does not give it back.
