# F61: a lone node that is killed in its first start refuses every later one

State: fixed

**Found by** an independent tester (a model), on storage: the tester's script `storage/first_start_killed.py`.

**How it showed.** Each later start said that the data was damaged, and asked for a backup.

**Cause.** The log is made before the identity, and a log without an identity is what a damaged folder looks like.

**Fix.** A new folder has an empty file, `unfinished`, until its identity is saved. A folder with that file and no identity is
made again.

**Test.** `replica/tests/cluster/disks.rs`: `a_first_start_that_is_cut_short_leaves_no_damage` stops it at every step.

**Cost.** One more sync of a folder at each start.
