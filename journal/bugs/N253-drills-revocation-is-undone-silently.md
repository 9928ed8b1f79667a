# N253: a drill's revocation is undone by the next restore, with no warning

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Restore, revoke, restore again: the token worked, and status had no warning.

**Cause.** What a drill tries out binds no other restore, by design. But only shards looked for what they had left out.

**Fix.** The control log looks too, and status gives the same warning as for an erasure.

**Test.** `a_restore_warns_of_a_token_that_an_earlier_drill_has_revoked`, in `simulation/compaction/restored.rs`.

**Cost.** None.
