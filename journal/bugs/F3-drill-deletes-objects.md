# F3: restoring a backup again deletes the objects of its first restore

State: fixed

**Found by** an independent tester (a model), on history: the tester's script `history/second_restore_deletes_objects.py`.

**How it showed.** A cluster was restored and moved history to the bucket. A drill then restored the same backup elsewhere, and
its sweep deleted most of the first one's objects.

**Cause.** The cluster ID, which names the folder in the bucket, was drawn when the backup was taken. All restores of it shared
that folder.

**Fix.** The ID is drawn at the restore. The first restored holder draws it once it has seen the other folders, and each of them
takes it from a node that vouches for its ticket. A folder without copies joins what most holders run. A node that is waiting
gives its topology to nobody, so no empty node can pick up the backup's ID.

**Test.** `simulation/timelines.rs`: `a_node_of_an_earlier_restore_of_the_same_backup_is_a_stranger` fails if two restores share
an ID. `a_restored_folder_without_copies_joins_the_restore` guards the other path.

**Cost.** All nodes of a restore must run the same release, since 0.4.0 keeps the backup's ID. Clusters that 0.4.0 restored keep
theirs, so a drill must use the new release.

**What else was tried, and what is left.** Each node could have hashed all the tickets by itself. But nodes see different sets
when a holder is empty, late or given up with `trust-disk`, and would then be deaf to each other. So one decides.
