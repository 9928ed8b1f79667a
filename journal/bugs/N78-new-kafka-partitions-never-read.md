# N78: partitions that are added to a Kafka topic are never read

State: fixed

**Found by** an independent tester (a model), with a small broker of its own, and librdkafka as a witness.

**How it showed.** Two partitions grew to four. 3,330 of 6,780 positions were in no export, and the bridge said nothing. A second bridge's joining did not help.

**Cause.** `krafka` 0.28.1 never looks at the number of partitions again, and the group's leader deals from its old list.

**Fix.** With the layout that [N79](N79-dead-kafka-broker-stops-partitions.md) asks for every second, each member leaves and joins anew when the number changes.
It does so as a new consumer. By its source, `unsubscribe` during a join can leave the old one a member that sends no heartbeats, and tansu rebalances only for a newcomer.

**Test.** Seen to fail with the fix switched off: `partitions_that_are_added_are_read`, in `bridge/src/kafka/tests.rs`.

**Cost.** A rebalance for each bridge when a topic grows. Growing the alerts' topic moves keys to other partitions, as with any producer.
