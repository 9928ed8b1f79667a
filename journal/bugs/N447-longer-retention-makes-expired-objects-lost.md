# N447: a restore that takes a longer retention lists the expired objects as lost

State: fixed

**Found by** an independent tester (a model). It came with the fix of [N370](N370-restore-forgets-a-longer-retention.md), and was never released.

**How it showed.** The original expired some objects after a backup, and then got `retain forever`. The restore listed them as lost, and refused exports for good.

**Cause.** A restore let go of such objects only by counting time towards its period. The longer period never reached them.

**Fix.** A restore notes its backup's period in the journal before it takes a longer one. If the original has deleted what is that old, the control log moves
the start of the retained fixes or alerts past it (`Command::Expire`). What a shorter period has deleted is still listed as lost, so that the rest of that time stays.

**Test.** `a_restore_with_a_longer_period_lets_go_…` in `simulation/compaction/restored.rs`.

**Cost.** A new name in `journal/`, which 0.6.0 ignores, and a new entry of the control log, from cluster version 4 on. With event partitions, up to one more file of alerts expires than in the original.

**Limits.** A longer period that the operator orders on the restore itself leaves no such note. A drill then lists as lost what its running original expires.
