# N252: a dead store keeps a restored shard on one copy

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A shard was restored from one folder while the store was down. It saved a position on that one disk, and lost it with the disk.

**Cause.** The fix of [N233](N233-erased-vehicle-returns-after-trust-disk.md), which was never released, let new voters wait for the journals, and those waited for the store.

**Fix.** They do not wait for a restored log. Its catalog shows that it has yet to read the journals, so no new leader can skip that.

**Test.** `tests/known-bugs/cluster/fixed/N252-*.py`.

**Cost.** None.
