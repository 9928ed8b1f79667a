# Going back deletes nothing

A restore, or `trust-disk` on a last copy, takes the control log back. The periods of retention are in that log.

## The problem

Release 0.6.1 wrote each `retain` to the journals, and a restore took the longest period that it found there. Testers (models) then found five ways round that:
[N370](bugs/N370-restore-forgets-a-longer-retention.md) twice, [N473](bugs/N473-drill-without-its-store-still-expires.md), [N489](bugs/N489-repeat-after-a-restore-hides-a-longer-period.md),
and a restore that is told to do without its dead store. That one lost all of its 732 fixes. A last copy was not covered at all.

They have one cause. A journal can be missing, and then "nobody lengthened the period" and "the order is lost" look alike.

| option | against it |
|---|---|
| Patch each way | Each patch was another rule on when a journal may be trusted. None helps when there is no journal. |
| Count no time while a journal may be missing, as 0.6.1 did | The operator must be able to end that wait, and the stale period then deletes. |
| Stream the control log to the store | The store is optional, and a restore often has to undo the latest state. |
| **Turn retention off on going back** | A restore needs one more order, or its disks fill. Status warns, and names the order. |

## What was built

**The epoch.** A restore, an adoption of the members' topology and a takeover each log one entry (`node/src/control/epochs.rs`). No slice runs and no order is taken before it, so an order in a restore's first moment stands.
Whether a restore still needs its entry goes by the catalog's note that it has resumed. So a cluster that 0.6.1 restored begins none at the upgrade, unless it is a drill that still waits for its store: that one had yet to weigh the journals' periods.

**Retention** is set to `forever` by that entry, but for a takeover's (`suspension.rs`). The journals of periods, their weighing, and the counting of a restore's age are deleted.

**Expired objects** ([N447](bugs/N447-longer-retention-makes-expired-objects-lost.md)). With retention off, every object that the original let expire after the backup would be listed as lost.
A log now strikes such an object off if it is absent, a statement explains it, and a former or present period has passed it (`node/src/history/inherit.rs`).
The coordinator then raises the start that readers are shown. That is a second number. The first fix of N447 moved the start that deletes, and so cost a quiet shard its fixes.

The design was to leave the catalog unedited, and have reads skip such objects. Striking them off deletes nothing either, since they are absent. And exports, tracks, erasures, merges and sweeps need no new case.

A last copy has the same need the other way round: the shards that kept their majority have let more expire than it knows. Each log's leader tells it so when the era changes.

**No loss is reported unasked** ([N446](bugs/N446-stale-copy-deletes-rewritten-objects.md)). A reader or holder that misses an object first has the log's leader read the statements.
Waiting for a stale copy's first sweep would have left the same race to every drill whose original goes on deleting.

**A repeated erasure** ([N484](bugs/N484-repeated-erasure-leaves-later-objects.md)) passes later objects as a new one does.

**Listings.** The look for a fence stopped at the first key that sorted after it. A store may list in any order, and then the original deleted the new owner's objects.
It now reads to the listing's end, so an absent object costs the rest of its folder's listing. No other listing of the store assumed an order.

## A lost control log

[L2](bugs/L2-stale-control-log-never-resumes.md): with no copy left, only a restore helped, and that lost what the shards had saved since. `start-empty control` now makes the log a stale copy of nothing (`node/src/cluster/lost_control.rs`).

- No coordinator can admit the new nodes, and if they are the seeds, nothing tells them of the cluster. So the node that takes the order makes that topology, in a new era, and hands it to the first.
- A catalog that begins at version 0 would take the old objects for strays. It leaps to a multiple of 2^32 instead, and deletes nothing that was born below that. This needs no new stored field.
- **A fault that a test found.** Every attempt failed for good, as superseded: attempts are ordered by the control log's term, and the new log had drawn a lower one than the lost log.
  It now begins above any term of an earlier era. A route model left over from the lost log was blamed first, wrongly. Four other seeds had passed by luck of the draw.

Zones, tokens and webhooks are lost with the log. Taking them from a backup's control log, while the shards keep their fixes, would be better still. That has not been built.

## A typo in the store's URL

[L14](bugs/F122-one-wrong-prefix-loses-the-bucket.md): the same typo on all nodes looks like an emptied bucket, but for the URL. The control log records it (`node/src/history/home.rs`).

| the node's URL | uploads |
|---|---|
| is the recorded one, or no log lists an object | go on |
| is another, and has objects in the cluster's folder | go on, and it is recorded |
| is another, and has none | wait for a correction, or for `trust-store` |

A record in each log's catalog would have let a log without objects upload to the wrong place. A wrong endpoint with the same bucket and prefix is not noticed.

## The test

`node/tests/simulation/compaction/going_back.rs` draws 12 steps for each seed, and checks the export and the tokens against a model after each.

It runs 17 seeds, in about 80 s of one core; 82 more were run once. None found a fault in the code that landed. Faults were planted to see what it notices:

| planted fault | seeds of 17 that fail | before each run began with a period, a wait and a backup |
|---|---|---|
| A restore keeps its backup's period | 4 | 2 |
| A last copy keeps its period | 3 | 1 |
| No erasure is repeated | 4 | 0 |
| No revocation is repeated | 1 | 1 |
| Expired objects are listed as lost | 0 | 0 |

The model allows lost files too readily to notice the last, so a story in `restored.rs` covers it. That story, and those for N446, N484, L14, the catalog's leap and a last copy's shown start, each failed with its part of the fix turned off.

With the real programs, the restore without its store kept 732 of 732 fixes, and the original with an unsorted store deleted none of 28 objects.
A backup of 0.6.1 with a period and expired objects was restored and verified, and six nodes went on without their control log.

**Cost.** `node/src/history` has grown by about 200 lines: the journal of periods went, and inheriting and the store's record came. Most of it is the many journals of erasures and revocations, which have since become [one set](one-set-of-orders.md).
