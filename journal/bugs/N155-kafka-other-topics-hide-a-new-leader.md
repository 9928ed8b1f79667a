# N155: other topics hide the new leaders of the Kafka bridge's partitions

State: fixed

**Found by** an independent tester (a model), on [N79's fix](N79-dead-kafka-broker-stops-partitions.md), with stand-in brokers.

**How it showed.** With one of its topics deleted, 720 of 1,540 positions were unread 70 s after a broker's death. With 60 topics, a new leader took about 30 s.

**Cause.** `Layout::ask` gave up at the first unknown topic, and asked for one topic at a time.

**Fix.** It asks for all at once, of which the client library makes one request. A deleted topic has no partitions, so the member joins anew when one goes or comes back.

**Test.** `other_topics_hide_no_new_leader_whether_many_or_deleted`, in `bridge/src/kafka/tests.rs`. Its deleted topic was seen to fail.

**Cost.** None.
