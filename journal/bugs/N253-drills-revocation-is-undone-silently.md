# N253: a drill's revocation is undone by the next restore

State: fixed, for a restore on that drill's machines

**Found by** an independent tester (a model).

**How it showed.** Restore, revoke, restore again: the token worked, and status had no warning.

**Cause.** What a drill did bound no other restore. That rule is for erasures, where a trial would destroy history. The first answer was only a warning.

**Fix.** A restore repeats every revocation in its nodes' journals, and writes it down as its own. The warning has gone.

**Test.** `a_token_that_a_drill_has_revoked_stays_revoked_…`, in `simulation/compaction/restored.rs`. It fails on both seeds if `keep_drills_revocations` is not called.

**Cost.** A token that was revoked as a trial must be issued anew. A drill on other machines still binds nobody, since it may run beside its original.
