# N1123: a second `trust-store` lets a later typo upload

State: fixed. Found by an independent tester (a model).

**How it showed.** The order was given twice. After a restart with a typo in `history_store`, uploads went there.

**Cause.** The order cleared the recorded URL, and a node records it only once in each process.

**Fix.** The order records the URL of the node that takes it, and fails if that has none.

**Test.** `a_store_that_is_trusted_once_more_stays_guarded_against_a_typo`, in `simulation/compaction/lost.rs`.
