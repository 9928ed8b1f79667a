# N450: a revocation that a restore has repeated from the store never reaches its disks

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A standby repeated its original's revocation. It was then restored on its own machines while the store was down, and took the token.

**Cause.** Repeating a revocation wrote nothing in the journals, though the disks vouched for that timeline.

**Fix.** A repeated revocation is written down as a first one is.

**Test.** `a_revocation_that_a_drill_has_from_the_store_reaches_its_disks` in `crates/node/tests/simulation/compaction/journals.rs`, seen to fail.

**Cost.** A silent store holds up such a repeat by 1 s.
