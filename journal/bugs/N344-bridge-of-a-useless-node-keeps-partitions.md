# N344: a Kafka bridge whose only node answers but cannot save keeps its partitions

State: open

**Found by** an independent tester (a model).

**How it showed.** With that node outside any cluster, 1,475 of 3,540 positions were unsaved after a minute.

**Cause.** N308's probe asks `/healthz`.

**Fix.** `/readyz` was considered, and not built: every bridge would then leave whenever the cluster is unready, with N343's cost.

**Test.** `tests/known-bugs/open/N344-*.py`.
