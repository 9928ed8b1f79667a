# N131: the upgrade makes a drill of a live cluster that was restored on 0.5.0

State: fixed

**Found by** an independent tester (a model), with the script `upgrade-turns-live-cluster-into-drill.py`.

**How it showed.** Status called it a drill, and said that erased vehicles were back. 2 of 2 runs. With [N36](N36-drill-posts-to-live-webhooks.md)'s fix, its webhooks would have stopped.

**Cause.** That release kept no lineage, so any ID but the founder's looked like a fresh restore.

**Fix.** A restore leaves a note in each folder. If most of the control log's holders answer, and none has it, an earlier release made the restore, and no fork
is recorded. A control log without a fork holds back no webhook, and takes over nothing. That covers restores by 0.6.0 too.

**Test.** Only the script, since it takes the program of 0.5.0. It was seen to fail without the fix.

**Cost.** A true drill of an earlier release that is upgraded in place goes on posting to webhooks.
