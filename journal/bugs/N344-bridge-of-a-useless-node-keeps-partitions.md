# N344: a Kafka bridge whose only node answers but cannot save keeps its partitions

State: [fixed](../three-stops.md). What follows is from before that.

**Found by** an independent tester (a model).

**How it showed.** With that node outside any cluster, 1,475 of 3,540 positions were unsaved after a minute.

**Cause.** N308's probe asks `/healthz`.

**Fix.** A bridge leaves if for 10 s no node of its own is ready and it stores nothing, while the offsets of partitions that are not its own move. It returns when a node is ready, or when those offsets have stood for 15 s.
So it gives way only to a bridge that works, and nobody leaves when the whole cluster is unready.

**What is left.** A bridge that has every busy partition, or only writes alerts, sees nobody else work, and stays. These designs would cover that, and were rejected unbuilt:

- To leave by `/readyz` alone. An unready node may save most positions, as with one lost shard, and then no bridge would read any.
- To leave for a while on trial. Every long election would then make all bridges rejoin, and repeat what they had stored beyond a stuck row.

**Test.** `tests/known-bugs/bridge/fixed/N344-*.py`, seen to fail without the fix. `tests/known-bugs/open/N344-*.py` shows the rest.

**Cost.** One more small request a second. Where traffic pauses for over 15 s, such a bridge joins again, and holds its share until another next commits.
