# F219: a sender's retries starve the fixes that could be saved

State: fixed

**Found by** a developer (a model), while measuring memory with more vehicles than the cluster could hold.

**How it showed.** The cluster answered `retry` for the new vehicles, as it should. Then `sim` saved nothing at all for 40 s, not even for the known ones.

**Cause.** A batch kept its place among the 256 until its last fix was settled, and a newcomer's fix is put off until it is late. Each batch had some, so soon no new batch could start.
Also, a request with only such fixes gets a 429, which narrowed the window and rested the node for all other batches.

**Fix.** `client/src/send/lane.rs`. Once the cluster has put off the rest of a batch, it moves to a second lane with its own window and bytes, and gives up its place. Its refusals no longer rest a node.
A batch that is refused whole moves after three refusals, if other fixes were saved meanwhile. In an outage nothing is saved, so nothing moves, and the backlog still goes out oldest first.
If the second lane is full, a live load counts the batch as unsent, and a plain `send` keeps it where it is.

**Tests.** `fixes_that_are_put_off_hold_up_no_later_batch` and `a_batch_that_is_refused_whole_makes_way_while_others_are_saved`, in `client/tests/sending.rs`.

**Cost.** A sender may hold twice the bytes and have twice the requests under way: under overload, at least 16 where it was 8.

**Limit.** If every batch under way is refused whole and nothing at all is saved, the sender cannot tell that from an outage, and newer batches wait.

**What was ruled out.** A fixed handful of places for repeats: each takes 2 s while a shard has no leader, so a passing `retry` would wait behind hundreds. Moving every refused batch: after an outage on
a narrow link, new fixes would then compete with the backlog, as in [F213](F213-second-connection-wipes-the-session.md).
