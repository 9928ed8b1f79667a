# N155: a deleted topic hides the new leaders of the Kafka bridge's others

State: open. No fix has been tried.

**Found by** an independent tester (a model), on [N79's fix](N79-dead-kafka-broker-stops-partitions.md), with stand-in brokers.

**How it shows.** With one of its topics deleted, 720 of 1,540 positions were unread 70 s after a broker's death. The bridge said that it could not read. With 60 topics, a new leader took about 30 s.

**Cause, by reading.** `Layout::ask` gives up at the first unknown topic, and asks for one topic at a time.

**Expected failure.** `tests/known-bugs/open/N155-*.py`.
