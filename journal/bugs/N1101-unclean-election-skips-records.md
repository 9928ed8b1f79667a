# N1101: a Kafka bridge skips confirmed records after an unclean election

State: fixed. Found by an independent tester (a model), who had read the risk in [N79](N79-dead-kafka-broker-stops-partitions.md).

**How it showed.** A replica with 200 of 400 records took over, and 300 new ones got the offsets 200 to 499. A bridge that started then passed over 200 of them, an SOS among them.
Our own test showed that a running bridge lost the same 200.

**Cause.** Offsets were committed without their leader epoch, so no reader could ask where the log had diverged (KIP-320). A running reader relied on `krafka`.
That forgets the epoch at a seek. Nor does it ask at a change of leader, unless a fetch is fenced or the broker has Fetch 12 (Kafka 2.7).

**Fix.** Each run of records has its epoch, and an offset is committed with that of the run before it. So an old offset never gets a new leader's epoch.
When a partition's records come from a later epoch, the bridge asks where the earlier one ended, and reads on from there (`kafka/epochs.rs`).

**Tried and failed.** The first fix asked only before the seek that ends a stall. The running bridge still lost all 200, because the client's own pause had ended first, with no seek and no check.
Looking at the records covers every way to a new leader.

**Cost.** One request for each election and partition, and one for the committed offset at a partition's first records. While Kafka cannot answer, that partition waits, and each poll takes up to a second longer.

**What remains.** The broker in the test is a stand-in. Its answers were held against the protocol as `krafka` 0.28.1 implements it, and not against Apache Kafka.
An offset that an earlier release committed has no epoch, until the next record.

**Tests.** `tests/known-bugs/bridge/fixed/N1101-*.py`, which lost 200 and 200 before. `an_offset_keeps_the_epoch_of_its_own_record_…` covers the commits.
