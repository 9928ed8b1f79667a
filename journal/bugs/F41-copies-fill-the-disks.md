# F41: one dead machine's share fills the other disks, and those nodes exit

State: fixed

**Found by** an independent tester (a model), on storage, with the script `storage/dead_node_fills_the_other_disks.py`.

**How it showed.** Four disks were 77% full, and one node died. A minute later the others had copied until the last byte, failed a write of the log, and could not start again.

**Cause.** Only new fixes respected the disk's reserve.

**Fix.** Every file that history writes first claims its room (`node/src/history/room.rs`), and looks again before each piece. Claims add up over a node's logs, and must leave an
eighth more than the reserve, so that copying alone does not get positions refused. A log's new copy may fetch its checkpoint down to half of the reserve, since it restores a vote.
Status says what waits for room.

The check is not in the pacing that all of history shares, since uploads pass through that too, and they free room.

Something else may still fill a disk, and a start must write: it copies the log's last segment. So a node sets that much aside in a file, plus 4 MiB, and deletes the file when it starts on a full disk
(`node/src/ballast.rs`). It then refuses positions, but takes `retain`. A fixed size lost, since hundreds of idle nodes may share a disk. A disk that never had twice its reserve free has no such file.

The coordinator still places a copy without looking at free space. Such a copy votes, and lacks history until there is room.

**Test.** `copying_history_waits_for_room_and_status_says_so`, in `node/tests/simulation/compaction/room.rs`. The file has a unit test beside it. A log's new copy has `a_new_copy_fetches_no_checkpoint_until_there_is_room_for_it`, in `replica/tests/cluster/members.rs`.

**Cost.** History has fewer copies while it waits, and `status --wait` does not pass. The file takes up to 68 MiB.
