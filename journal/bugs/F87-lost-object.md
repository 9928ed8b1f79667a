# F87: a missing or damaged object is never listed as lost

State: fixed

**Found by** an independent tester (a model), with the script `leads/missing_object_is_not_lost.py`.

**How it showed.** With one object deleted, every export got a 200 and broke off, and status had no problem.

**Cause.** A failed read was reported only to the holder of a local file, and upkeep passed over remote segments.

**Fix.** A reader tells the log's holders. Each checks the object itself, in a task of its own, so a slow store delays nothing else. The leader's listing of the bucket, every ten minutes,
also finds objects that are absent or of the wrong size, inherited ones too, without any reader. A lost object is sought again every 30 s, or every ten minutes if that means reading it. Merging, retention and erasure pass over it.

Objects are not read in the background, since stores charge for that. Wrong bytes of the right length are found by the first read.

An export of one vehicle had no check for lost files at all. It now gets the 409 too, for files of its own shard.

**Tests.** `an_object_that_is_missing_or_damaged_is_lost_until_it_is_put_back`, and for one vehicle `an_erasure_ends_without_a_lost_file_and_reaches_it_once_it_is_put_back`, in `node/tests/simulation/compaction/lost.rs`.

**Cost.** A restored cluster lists the original's folder as well as its own.
