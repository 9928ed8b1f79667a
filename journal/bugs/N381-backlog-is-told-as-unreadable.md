# N381: a Kafka bridge says `cannot read` of partitions that wait for their turn

State: fixed

**Found by** an independent tester (a model), as a lead, and confirmed on the real programs.

**How it showed.** With a backlog in 48 partitions and fetches of 0.8 s, half were named, though all were read.

**Cause.** Two partitions fill a fetch, so a round of all took over the 10 s that count as a stall.

**Fix.** A partition whose leader answers is not counted as stalled while fetches bring a backlog in.

**Test.** `tests/known-bugs/bridge/fixed/N381-*.py`, seen to fail without the fix.

**Cost.** A partition that is stuck though its leader answers is named later: see [N459](N459-stuck-partition-is-not-told-in-a-backlog.md).
