# F451: while some shards have no majority, `send` and `sim` stop for all vehicles

State: fixed

**Found by** an independent tester (a model), on clients: the script `F451-one-shard-stalls-send.py`.

**How it showed.** Two nodes of six were down for 75 s. Of 19,620 fixes of healthy shards, 5,588 ended as `late` or `unsent`.

**Cause.** Each batch had a row for a dead shard, and kept its place among the 256 for it. The fix of [F248](F248-new-fixes-starve-the-backlog.md) had accepted that.

**Fix.** `client/src/send/mod.rs`. A batch whose shards are unavailable is set aside if any fix was saved during its request. Once a repeat of a batch that was set aside is saved, new batches wait until all of those are done or one is refused again (`precedence.rs`). The healthy shards' fixes now wait under 1 s.

**Tests.** `fixes_of_a_shard_that_is_down_hold_up_no_later_batch`, `a_batch_whose_shards_are_all_down_makes_way_while_others_are_saved` and `batches_that_were_set_aside_go_before_new_ones_once_their_shard_is_back`, in `client/tests/sending.rs`.

**A test that changed.** F248's `a_batch_that_waits_for_a_majority_keeps_its_place` demanded this bug: a half-saved batch had to hold up the next. It now has F248's own story, an outage in which nothing is saved, with the same checks.

**Cost.** In an outage of some shards, a sender may hold twice the bytes, and a plain `send` goes on when it gives up on such fixes. It still exits with 1.

**What we tried first.** Setting batches aside, and no more. That brought F248 back: with `send --now` on three quarters of a slow link, and two nodes of six down for 35 s, 1,225 of 90,000 fixes were late or unsent. With the precedence all were saved, in two runs of two, as they were before the change, and also with two nodes of three down.
