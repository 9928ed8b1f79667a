# N255: a revocation is not in the store by its answer

State: fixed

**Found by** an independent tester (a model).

**How it showed.** The machines were lost right after a revocation. After a restore from the store the token worked.

**Cause.** The control log's leader copied it there some seconds later.

**Fix.** It is written there before it is logged.

**Test.** `a_revocation_is_in_the_store_by_its_answer_unless_that_is_silent`, in `simulation/compaction/restored.rs`.

**Cost.** A revocation waits up to 1 s for the store. What that has not taken by then follows later.
