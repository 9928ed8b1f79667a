# F248: after an outage, new fixes starve a sender's backlog

State: fixed

**Found by** an independent tester (a model), who read the fixes to the clients: the script `new-fixes-starve-the-backlog.py`. It was never released.

**How it showed.** `send --now` used three quarters of a slow link, and two nodes of three were down for 35 s. Of 90,000 fixes, 3,199 then ended as `late` and 490 as `unsent`. 0.4.0 saved them all.

**Cause.** The fix of [F219](F219-retries-starve-other-fixes.md) set a batch aside after any 503 or `retry`, also if a shard merely had no majority. Newer batches took its place, and then shared the link with it while its time ran out.

**Fix.** A batch is set aside only if the node's reason is that it can take no more vehicles or is closing a slice. For every other reason it keeps its place, as in 0.4.0. That holds for a 503 and for single fixes alike,
since an outage of some shards gives the latter.

**Test.** `a_batch_that_waits_for_a_majority_keeps_its_place`, in `client/tests/sending.rs`. The stand-in node of F219's two tests now gives a real node's reason; their checks are unchanged.

**Cost.** While some shards have no majority, their fixes can fill `--in-flight` and hold up those of the others, as in 0.4.0. That was [F451](F451-one-shard-stalls-send.md), whose fix narrows this one.

**Telling the two apart.** The statuses are the same in both cases, so the sender goes by the node's words. `service/src/ingest.rs` has them once, for both sides. Its test holds them to those of 0.4.0,
and `a_full_cluster_serves_its_vehicles_and_takes_others_once_those_have_gone` holds a full cluster to them. `a_sender_knows_the_words_with_which_a_full_node_puts_fixes_off`, in `cli/tests/processes/traffic.rs`, follows them from a real node to the sender. A new field in the answer would not have spared that, since 0.4.0's nodes do not send it.

**What was ruled out.** Undoing only the move after a 503. A run of newcomers would again stop a sender for the known vehicles, and an outage of some shards would still move batches.
