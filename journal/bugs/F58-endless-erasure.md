# F58: an erasure never ends, under some settings or after one lost file

State: fixed

**Found by** an independent tester (a model), on history, with the scripts `history/erasure_never_ends.py` and `history/lost_file_blocks_erasure.py`.

**How it showed.** Status said `erasing` for good, with `rejudge_slices=3`, or when a file of the shard was `LOST`. In the second case the cluster was never whole again.

**Cause.** The erasure waited for a moment at which no file at all had just been adopted, and the bucket had been swept since the very last edit. And its search failed on the lost file each time.

**Fix.** It waits only for files that begin before its bound, and not for one that has merely moved to the store.

Skipping a lost file was not enough: an operator may put it back, and the erased fixes with it. So such an erasure stays in the catalog, where readers apply it and the leader
rewrites the file if it returns. It only ceases to count as pending. That needs no new format. A new leader shows it as pending again until it has searched the files.

**Tests.** `an_erasure_ends_while_fixes_arrive_and_uploads_go_on_meanwhile` in `node/tests/simulation/compaction/room.rs`, and `an_erasure_ends_without_a_lost_file_and_reaches_it_once_it_is_put_back` in `lost.rs` beside it.

**Cost.** The damaged copies of a lost file keep the vehicle's fixes on disk until retention reaches them.
