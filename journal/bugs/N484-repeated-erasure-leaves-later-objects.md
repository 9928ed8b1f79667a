# N484: after `trust-disk`, a repeated erasure ends while later objects still hold the vehicle

State: fixed, as [going back](../going-back.md) tells. What follows is from before that.

**Found by** an independent tester (a model), who tried the fix of N446. The bug is older than that.

**How it shows.** A vehicle was erased while one node was down, and the other disks were lost before the objects were rewritten. After `trust-disk`, the erasure was repeated and ended.
Exports were right, but 12 objects in the bucket still had its fixes.

**Cause.** The sweep passes objects from beyond its catalog's version only for an erasure that still has its vehicle's name. A repeated one has none. Ordering the erasure again should remove them.

**Expected failure.** `tests/known-bugs/open/N484-*.py`.
