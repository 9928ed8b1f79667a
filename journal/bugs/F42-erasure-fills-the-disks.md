# F42: one erasure fills the disks

State: fixed

**Found by** an independent tester (a model), on history, with the script `history/erase_fills_the_disks.py`.

**How it showed.** Within ten seconds of one order, the nodes had fetched a shard's part of the bucket, filled their disks and exited.

**Cause.** An erasure's rewrites never looked at the disk, uploads were off until it ended, and each replaced file stays for a minute.

**Fix.** Rewrites claim their room as [copies do](F41-copies-fill-the-disks.md), on the leader and on each holder. Uploads go on during an erasure. A rewrite also counts the files that are on their way out, replaced or due for upload,
as needed a second time. So those take at most half of the spare room, on a disk of any size.

Compaction's four duties used to be tried in a fixed order until the first failure. Now one that waits or fails holds up no other.

**Merges (K23).** The stall of 84 s with 4 million vehicles had the same cause. A repeat of that run with the disks sampled showed all twelve shards' first merges falling due together, and taking 1.8 GB of a disk of 8 GiB.
Each had looked at the disk before waiting for its turn. A merge now looks when its turn has come, and needs room for four times its input. With that rule alone the run's longest stall was 0.54 s. We have not run it again on this code.

**Tests.** `an_erasure_waits_for_room_and_status_says_so` and `an_erasure_ends_while_fixes_arrive_and_uploads_go_on_meanwhile`, in `node/tests/simulation/compaction/room.rs`.

**Cost.** An erasure is slower on a disk with little room, and waits on one with none. A file can be uploaded just before it is rewritten. Waiting for room is a warning: it stops no backup or restart.
