# N127: a restore drops deleted objects in silence

State: fixed

**Found by** an independent tester (a model), with the script `restore-hides-deleted-objects.py`.

**How it showed.** Retention was shortened after a backup. The restore had no problem in status, and its export lacked 1,182 of 1,452 fixes. 2 of 2 runs.

**Cause.** From a start to its next checkpoint, a shard does not know how far retention has come, and its statement said so. The restore then took each
object without a successor for one that an erasure had emptied.

**Fix.** A statement gives at least the stored bound of what has expired. An object counts as emptied only if the statement's latest erasure covers it.

**Test.** `an_object_is_not_taken_for_emptied_unless_an_erasure_has_covered_it`, in `history/src/journal.rs`, seen to fail without the fix. The stored bound has no test of its own.

**Cost.** None. Such a statement of 0.6.0 still misleads if its shard has also had an erasure.
