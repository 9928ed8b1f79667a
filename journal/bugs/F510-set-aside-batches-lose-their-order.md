# F510: after an outage of some shards, their oldest fixes wait behind younger ones

State: fixed

**Found by** an independent tester (a model), on clients: the script `F510-set-aside-batches-lose-their-order.py`. It was never released.

**How it showed.** `send --now` used three quarters of a slow link, and two nodes of six were down for 40 s. Of 70,000 fixes, 702 to 2,499 ended as `late` or `unsent`. 0.4.0 saved them all.

**Cause.** The fix of [F451](F451-one-shard-stalls-send.md) set about 2,000 batches aside, and they took turns. When the shards came back, a batch's place in that round had nothing to do with its age.

**Fix.** `client/src/send/precedence.rs`. While repeats settle fixes, the batch with the oldest fix is next. After a refusal it is the one that has waited longest, as before. The script then passed in both runs, and also with a pipe, with paused nodes, and on half the link for 42 s.

**Tests.** `batches_that_were_set_aside_go_oldest_first_once_their_shard_is_back`, in `client/tests/sending.rs`, and `the_refused_take_turns_and_the_oldest_go_first_once_any_is_settled`, in `precedence.rs`.

**What was ruled out.** Always the oldest first. Old fixes that stay refused, such as newcomers', would keep out younger ones that the cluster would take, as in [F460](F460-known-fixes-queue-behind-newcomers.md).
