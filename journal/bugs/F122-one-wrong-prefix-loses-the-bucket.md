# F122: one node's wrong `history_store` makes the whole bucket lost

State: fixed

**Found by** an independent tester (a model), who was checking the fixes of F87 and F58, with the script `storage-fixes/one_wrong_prefix_loses_the_bucket.py`.

**How it showed.** A shard's leader was restarted with a typo in its prefix. Status listed the shard's objects as `LOST`, nodes that could read them all refused exports,
and the line `erasing` went while the bucket still had the vehicle's fixes.

**Cause.** A file on disk was lost only if every holder said so, but an object was lost on the word of one. The store is shared, so one look seemed enough. A node's settings are not shared.

**Fix.** A holder that misses an object asks the other holders (`node/src/history/missed.rs`), and lists it only if all miss it too. If one finds it, or one does not answer,
the asking node reports a problem instead, so the cluster is not whole and a rolling restart stops at the first typo. The erasure stays pending.

The same mistake was in two more places. A reader that missed an object answered with the 409 of a lost file, which tells a client to go on without it. It now asks too, and is merely unavailable.
And a leader's sweep of the wrong bucket counted towards the end of an erasure. It no longer does while an object is missed but not lost.

Reading the object through another holder was considered and dropped: it would hide the typo, while that node uploads to the wrong place and deletes nothing from the right one.

**Test.** `a_leader_with_the_wrong_store_loses_no_object_and_ends_no_erasure`, in `node/tests/simulation/compaction/lost.rs`.

**Cost.** A new call, 93, behind cluster version 2. While a holder is down, or an upgrade is under way, a missing object is a problem in status and not yet `LOST`, and an erasure waits for it.

**Limits.** If all of a log's holders have the same typo, nothing tells it from an emptied bucket. The objects are then listed as lost, and an erasure resumes once the typo is mended.
A reader that gets wrong bytes under the right key still answers 409 by itself, since settings cannot cause that.

With that typo on all nodes, uploads go to the wrong prefix too, and must be copied over after the correction (L14): `open_l14_…`.
[An attempt](../experiments/uploads-wait-for-listed-objects.patch) held uploads back while no listed object was found. That test then passed, but a cluster whose bucket had been emptied uploaded no more fixes.
Its disks would fill, which is worse than a copy by hand. Only a new order could tell the two cases apart.
L14 has since been fixed, as [going back](../going-back.md#a-typo-in-the-stores-url) tells.
