# N79: one dead Kafka broker of three stops its partitions for as long as it is down

State: fixed

**Found by** an independent tester (a model), with three small brokers of its own, and librdkafka as a witness.

**How it showed.** The partitions had new leaders after 2 s. The bridge asked for no metadata, and 2,300 of 5,940 positions were in no export 100 s later.
A broker that was back after 20 s stalled its partitions for 57 s, which made 225 positions late.

**Cause.** Every test had one broker. The consumer of `krafka` 0.28.1 has three gaps:

- It asks who leads only when a broker answers that it does not.
- After failed fetches it leaves a partition alone, for a time that doubles up to 30 s. A new leader does not end that.
- A first join waits 305 s for a coordinator that hangs.

**Fix.** `Member` asks for its topics' layout every second, and ends its poll when a leader changes. If it is still no member 15 s after a broker has gone, it joins anew.
`Stalls` asks for the end of each partition that stands still. If the leader twice tells of unread records, a seek to the same place ends the pause.
After 10 s the bridge says `cannot read TOPIC/N`. The reader of backlogs asks for the layout too. The producer needed no change.

**Test.** `bridge/src/kafka/tests.rs`, on three brokers in memory and in simulated time: elections of 2 to 70 s, a leader that hangs, a coordinator that dies or hangs in a join,
and writing. Those of reading were seen to fail with the fix switched off. `krafka`'s test broker goes on listing a lost broker, whereas Kafka lists only living ones, so the tests strike it from the list.

Two real bridges also ran against the tester's brokers, while each died or hung in turn, one was away for 27 s, and the topic grew. No position was late or missing, nor any alert or dead letter.
Offsets had caught up about 2 s after an election, or 11 to 15 s if the coordinator had moved.

**Tried and failed.** At first a member without partitions joined anew as soon as a broker went. That broke off joins to the new coordinator, and one takeover took 21 s, not 11.

**Cost.** A Metadata request a second for each topic, and a ListOffsets request a second to each broker with a quiet partition.
The seek forgets the leader epoch, which [N1101](N1101-unclean-election-skips-records.md) has since mended.

**What remains.** A broker that hangs holds up a bridge's other partitions until Kafka replaces it, for 10 s at a time. With a new coordinator, `krafka` joins as a new member,
and the group waits 10 s for the old one. Apache Kafka itself is untested.

**Not chosen.** `rdkafka` has none of these gaps, but its build needs more than Rust and a C compiler. It was not built.
