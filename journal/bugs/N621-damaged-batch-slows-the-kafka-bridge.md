# N621: one damaged batch slows all of a bridge's partitions

State: open. No fix has been tried.

**Found by** an independent tester (a model), on 0.6.1.

**How it shows.** With one damaged batch in a topic, the sound partitions were read at under 100,000 records a second, a seventh of the usual rate.

**Cause,** by reading. Each fetch ends `krafka`'s poll with an error. `bridge/src/kafka/positions.rs` then sleeps for 250 ms, and never pauses that partition.

**Test.** [`stress/N621-*`](../../tests/known-bugs/stress/N621-damaged-batch-slows-the-kafka-bridge.py), which is run by hand, since it goes by the machine's speed. The sound partitions took 15.4 s, against 1.4 s.
