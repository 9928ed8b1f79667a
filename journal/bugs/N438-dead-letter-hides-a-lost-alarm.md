# N438: a bridge's record of a refusal did not say that its alarm was lost

State: fixed

**Found by** an independent tester (a model), as a lead.

**How it showed.** The dead letter for a day-old SOS without a zone asked for `--time-zone`, like that of any position.

**Cause.** The cluster words the loss of an alarm, and a bridge does not pass on one that has no vehicle, or whose time needs an option. A message that was refused whole was not searched for alarms.

**Fix** (`bridge/src/record.rs`). The bridge gives such a line the cluster's wording, for Kafka and MQTT alike, and searches a JSON message that it cannot read.

**Test.** `the_record_of_a_refusal_tells_of_an_alarm_*`, in `bridge/src/payload.rs`, was seen to fail without the fix.

**Cost.** None.
