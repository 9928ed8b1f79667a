# F85: a passing read error makes a cluster of one copy delete a good file

State: fixed

**Found by** an independent tester (a model), with the scripts `leads/read_error_during_move.py` and `leads/read_error_during_adoption.py`.

**How it showed.** One `EIO` while a shard moved, or a few seconds of them as history took a file over, ended with the file `LOST` and on no disk.

**Cause.** Four places turned any error into "this disk does not have it": history's `ReadPiece` and its check of a file, and the log's own `Chunk` and repair.
A lost file holds up nothing, on purpose, so the move ended or the checkpoint came, and the only copy was deleted. The tester found the first two.

**Fix.** All four now use the distinction that the log already made at a start: only a missing file, a short one or a wrong checksum is evidence. Any other error, "too many
open files" included, is no answer. A move waits for it, and status names the file.

Adoption does not wait. If no peer has the file and this disk fails to read it, it is linked into history unread, and checked once reads work. Waiting would let one
bad sector stop all later adoption and every erasure of that shard.

**Tests.** `a_file_that_fails_to_be_read_is_not_left_behind_by_a_move` and `the_only_copy_of_a_file_is_kept_if_it_fails_to_be_read_as_history_takes_it_over`, in
`node/tests/simulation/compaction/lost.rs`. Their error is one of `open`, and the scripts' one of `pread`.

The first script passed with this fix alone. Since [F88](F88-second-node-takes-only-copies.md) a second node takes no copy, so the script waits in vain for a move and cannot set its scene.
With `--four` it passes, but that form is weaker: it tries no single error, and passed once in three runs on 0.4.0, which has the bug.
[`F85-read-error-during-drain.py`](../../tests/known-bugs/cluster/fixed/F85-read-error-during-drain.py) replaces it. It forces the move with a drain, and counts a run in which no read failed as no scene.
An independent tester (a model) checked it before it was moved onto the project's kit: it showed the bug on 0.4.0 in six runs of six, and passed in four of four after the fix.

**Cost.** An only copy that can never be read again is a problem in status, and no longer `LOST`, until the operator deletes it.

## A reader that outlasts its copy

A related fault was found earlier, in 2 of 1,000 simulated runs. A copy moved away and came back into a new folder while a reader held the old one. The reader repaired its file into the deleted folder,
and that failed write stopped the node. A discarded copy now lists no files. The test is `a_reader_of_a_discarded_copy_does_not_stop_the_node_when_the_group_returns`, in `replica/tests/cluster/members.rs`.
