# F219: a sender's retries starve the fixes that could be saved

State: fixed

**Found by** a developer (a model), while measuring memory with more vehicles than the cluster could hold.

**How it showed.** The cluster answered `retry` for the new vehicles, as it should. Then `sim` saved nothing at all for 40 s, not even for the known ones.

**Cause.** A batch kept its place among the 256 until its last fix was settled, and a newcomer's fix is put off until it is late. Each batch had some, so soon no new batch could start.
Also, a request with only such fixes gets a 503, which rested the node for all other batches.

**Fix.** `client/src/send/lane.rs`. Once the cluster has put off the rest of a batch, it moves to a second lane with its own window and bytes, and gives up its place. Its refusals no longer rest a node.
A batch that is refused whole for that reason moves too, once three nodes, or all, have failed it. Prompt refusals narrow the second lane to 8 requests, and then leave a place empty for their `Retry-After`.
If the second lane is full, a live load counts the batch as unsent, and a plain `send` keeps it where it is.

**Tests.** `fixes_that_are_put_off_hold_up_no_later_batch` and `a_batch_that_is_refused_whole_makes_way`, in `client/tests/sending.rs`, and `rests_bound_the_refusals_a_second_however_many_wait` in `window.rs`.

On the real programs, one node with `--memory 768MiB` got `sim --preset peak --vehicles 2000000 --interval-s 20 --batch 2000` for 80 s, once with each build. Before, it saved 1.9 million fixes, and none for 40 s.
Now it saved 5.39 million, of the 5.41 million that its 1.35 million vehicles had.

**Cost.** A sender may hold twice the bytes and have twice the requests under way. At first an outage moved batches too, which was [F248](F248-new-fixes-starve-the-backlog.md).
In a full cluster, a fix that was put off for another reason queues behind the newcomers' fixes.

**What we tried first.** Moving a batch that was refused whole only if other fixes were saved meanwhile. But newcomers come in runs: 256 such batches take every place, and then nothing is saved to tell.
And with no brake on the second lane, the sender repeated 1.5 million fixes a second, and a node of 256 MiB still stood for 10 s at a time, probably at its memory limit.

**What was ruled out.** A fixed handful of places for repeats: each takes 2 s while a shard has no leader, so a passing `retry` would wait behind hundreds. Moving batches after a 429 or no answer: those are not
about their fixes, and new fixes would compete with the backlog, as in [F237](F237-second-connection-starves-the-backlog.md).
