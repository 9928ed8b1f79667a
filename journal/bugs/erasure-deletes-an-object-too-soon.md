# An erasure deletes an object before its new form is uploaded

State: fixed

**Found by** reading, and shown in the simulation.

**How it showed.** A cluster was backed up, erased a vehicle while its uploads were held up, and was lost. The restore's export was refused, since every vehicle's fixes in the rewritten objects were gone.

**Cause.** A rewritten object first becomes a file on the disks. The old object was deleted 60 s later, whether or not that file had been uploaded. The file could also be merged with its neighbours meanwhile, after which no statement could explain the old object.

**Fix.** The new segment keeps the object's name, and has a level that marks it as owed to the store. Such a segment is never merged, and is uploaded whatever its age. No object of its name is deleted until then, so the line `erasing` lasts that long too.

Uploading before the catalog is edited lost. An edit counts only for the version that it was made for, so a slow upload would either stop all adoption or never be listed.

**Test.** `a_backup_outlasts_the_loss_of_its_cluster_before_an_erasures_objects_are_uploaded` fails without the fix.

**Cost.** `--history-local forever` no longer keeps a rewritten object on the disks.
