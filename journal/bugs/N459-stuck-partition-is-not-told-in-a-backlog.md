# N459: a stuck Kafka partition is not told of while another has a backlog

State: fixed. It came with the fix of [N381](N381-backlog-is-told-as-unreadable.md).

**Found by** an independent tester (a model).

**How it showed.** Every fetch of one of two partitions failed, while its leader answered. The bridge did not say `cannot read` in 30 s.

**Cause.** Another partition's backlog excused a wait of any length.

**Fix** (`yield_turn` in `bridge/src/kafka/stalls.rs`). It excuses only as many turns as two rounds of the bridge's partitions have.

**Test.** `a_backlog_explains_a_wait_only_until_every_partition_has_had_its_turn`, in that file, seen to fail.

**Cost.** During a backlog, the message comes about 2 s later for each partition that the bridge holds.
