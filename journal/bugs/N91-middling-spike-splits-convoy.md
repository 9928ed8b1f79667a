# N91: one wild fix of a middling size gives a convoy a second ID

State: fixed

**Found by** an independent tester (a model), in `scan` and on a cluster.

**How it showed.** At 90 km/h with a fix every 5 s, one fix that lay 350 to 550 m ahead ended the convoy. It came back under a new ID 210 s later.

**Cause.** One pass dropped a fix only if both its steps were impossible, and the other tested it only if both were legs. A fix with one impossible step fell between them, and cut the run.

**Fix.** One mechanism for this and [N92](N92-two-wild-fixes-split-convoy.md), which has the attempts, the figures and the upgrade. Cleaning first drops *excursions*, whatever kind their own steps are.

**Test.** `wild_fixes_split_no_convoy_that_outlasts_their_loss`, in `detect/tests/wild_fixes.rs`.
