# An erasure outlasts a restore

## The problem

A restored cluster could not learn what its original did after the backup, and owned none of its objects. That had four faces.

| bug | what happened |
|---|---|
| N4 | A restore brought erased fixes back, 5 of 5, and status had no problem. |
| [F300](bugs/F300-erasure-leaves-inherited-objects.md) | An erasure on a restored cluster left the fixes in the original's objects. |
| [F108](bugs/F108-restore-with-store-and-retention.md) | Objects that the original's retention had deleted were listed as lost. |
| no number | An erasure on the original replaces objects. A restore then lost *all* vehicles' fixes in them. |

Two earlier attempts had inferred from what was missing, and had deleted good data ([F3](bugs/F3-drill-deletes-objects.md), [F205](bugs/F205-typo-at-a-restore-deletes-history.md)).

## The design

Each catalog records its erasures, and that record is copied to places that a restore does not take back: `journal/` on every node, and the bucket. A restored log reads no fix until its leader has replayed them.

**An entry is an empty file.** Its name has the timeline, the bound and the hash. So nothing can be torn, a listing reads it all, two writers cannot conflict, and merging is copying. One appended file would have needed
checksums, and conditional writes in the bucket.

**A hash, and no cipher.** With the ID encrypted, a replay could use the files' indexes. But the key would have to be in every backup, and those of 0.5.0 have none. Whoever had it could also list the erased vehicles for ever.
The hash costs one reading of the shard's history at a restore. It is salted with the erasure's time, and has no secret key, for the same reason. So it confirms a guessed ID, and the manual says so.

**A journal must vouch for itself.** An empty folder proves nothing. Each journal has an entry `since.BOUND`, which is 0, or the latest erasure from before the upgrade. A restore knows all only if that is no later than
its own catalog's latest. A mark for each backup lost, since a node with an empty disk does not know which backup it is part of.

**Not knowing is a warning.** Refusing reads until an order would break every restore on new machines by 0.5.0's runbook, and every backup of 0.5.0, in the hour when it is needed most. A store that may know, but is silent, does hold reads back.

**Whose erasures count.** Those of ancestors, and of timelines that have taken over. At first, whatever ran on the same machines counted too, which was [N132](bugs/N132-drills-erasure-deletes-live-history.md). Applying every entry in the bucket lost: an erasure that was tried out on a drill would have reached the real restore.

**A restore is a drill until an order.** A flag at the start would have to be the same on all nodes, and would stay in the options for the next restore. The default is what 0.5.0 did.

**The lease is a changing number**, so no clocks are compared. A lease alone would not do, since an original may be stopped, or cut off from the store, during the order. So the new owner reads it again before each deletion,
and the original looks for a fence. A deletion that is under way when the original returns is not stopped.

**Retention.** Three ways to follow the original's were weighed, by reasoning alone.

| option | why not |
|---|---|
| Take over its `retained_from`. | A backup is the remedy for a mistyped `retain`. This would repeat the mistake. |
| Count all its running time. | An old backup would be emptied as it starts, its disks' files too. |
| Strike off only the explained objects. | `retained_from` would claim what is not there. |

So a restore counts running time only as far as the newest object that is both explained and missing, and only if its own period has passed that. It uses the tally that the control log already has.
Retention moves by whole files of alerts, so it goes up to 21 slices further than needed.

## What is left

- A takeover deletes what the original uploaded after the backup, if the operator [accepts that](bugs/N35-take-over-deletes-the-last-copy.md). Those objects may hold erased fixes, and nothing can read them but a later backup.
- An erasure that was still `erasing` when all machines were lost may not be in the bucket.
- The record takes about 25 bytes in the catalog, and an empty file on each node, for each erasure, for ever.
- While a replayed erasure is pending, each track that is read costs one SHA-256 for it.
