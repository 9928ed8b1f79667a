# N40: erased vehicles' objects stay in the store if shards split after the backup

State: fixed

**Found by** an independent tester (a model), with the script `restore/take-over-leaves-newer-shards-objects.py`.

**How it showed.** After a takeover and the erasure of every vehicle, the original's objects of its newer shards were all still there. 3 of 3 runs.

**Cause.** Each log sweeps its own folder, and the restore had no log for those.

**Fix.** The order lists all of each taken timeline's objects, and deletes those of unknown logs before it answers. They are last copies,
so that needs `--accept-loss` ([N35](N35-take-over-deletes-the-last-copy.md)). It is not left to the control log's sweep, since a
split in the restore would make those logs look known.

**Test.** `a_takeover_deletes_the_objects_of_shards_that_were_split_off_after_the_backup`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** One full listing for each takeover. A cluster that took over on 0.6.0 must be given the order again.
