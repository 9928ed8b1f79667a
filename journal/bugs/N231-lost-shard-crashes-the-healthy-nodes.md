# N231: `start-empty` or `trust-disk` crashes the healthy nodes at every start

State: fixed

**Found by** an independent tester (a model).

**How it showed.** If a group's first member fell silent in the slice of a loss, every copy of its healthy shard panicked, and again at each start. 0.6.0 does too.

**Cause.** With its other members on lost shards, the group was too small to be heard in the void slice. It neither lingered nor ended, so its bearer was expected to have a segment.

**Fix.** Such a banner keeps its place until the next slice forgets it. That also lets a log start that has the entry.

**Test.** `tests/known-bugs/cluster/fixed/N231-start-empty-crashes-the-healthy-nodes.py`, which failed in 4 of the tester's 5 runs.

**Cost.** None.
