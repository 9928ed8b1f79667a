# N118: expired fix comes back

State: fixed, by [listing the repeats](../expired-repeats.md) while their first copies exist.

**Shown by** an independent tester (a model), on 0.6.0.

**How it shows.** A position that was sent again as a late one appears in `export --late` once retention has deleted the first.

**Cause.** Late repeats are stored, and are hidden only by comparing them with files that still exist. Once the first is gone, a repeat looks like any late position.

**Tests.** `node/tests/simulation/compaction/expired.rs`, and `tests/known-bugs/cluster/fixed/N118-expired-fix-comes-back.py`.
