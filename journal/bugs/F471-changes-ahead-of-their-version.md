# F471: some fixes took effect before cluster version 2

State: fixed

**Found by** a review of the changes since 0.4.0 (by a model), against the rule in `docs/upgrades.md`. None was shown to harm a node of 0.4.0, and none was released.

These now wait for version 2. Until then the cluster has the bug, as in 0.4.0.

| change | gate |
|---|---|
| The stamp and the expiry in a shard's checkpoint ([F301](F301-restart-forgets-expiry-and-stamp.md)) | The version in the node's topology. |
| An erasure copies every inherited object ([F300](F300-erasure-leaves-inherited-objects.md)) | The leader's promise. Its topology may be behind the operator's status, who would then delete objects that are still read. For the same reason, `admin erase` reads the version before it gives the order. |
| Each erasure's bound is later than the last ([F345](F345-erasure-answered-before-status-shows-it.md)) | Only the call of version 2 finds such a bound. |
| A read's log entry waits in `data/drawer/` ([K33](K33-export-not-in-the-log.md)) | The node's promise. What is there is always read. |

These do not wait.

| change | why |
|---|---|
| A restore's `Consent` ([F241](F241-empty-node-in-both-majorities.md)) | No cluster runs yet, and every backup of 0.4.0 has version 1, so its restores would stay open to a split. The nodes' releases decide instead: with a restored holder on 0.4.0 no consent is asked ([F470](F470-restore-with-mixed-releases.md)). |
| A lost file's mark speaks for a holder that is down | A dead node keeps the version from rising until it is removed, which is what this allows. It uses a released call, to which 0.4.0 says that it has no such file. |
| Reads that wait for a leader or for the time ([F304](F304-stale-copy-and-timeless-shard.md)), and the time that readers get under doubted clocks ([F277](F277-doubted-clocks-date-reads-and-the-log.md)) | They change only what one node answers its own client, or when. Nothing that another node reads has a new form or meaning. |

**Test.** `the_bounds_are_stored_from_the_second_version_on`, in `node/src/shard/archive.rs`; `at_the_first_version_an_erasure_copies_no_object_without_need`, in `simulation/compaction/restored.rs`;
and the two in `simulation/versions.rs`.

**Cost.** None after the upgrade.
