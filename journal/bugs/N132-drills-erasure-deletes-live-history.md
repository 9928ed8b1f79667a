# N132: a real restore carries out an erasure that was only rehearsed in a drill

State: fixed

**Found by** an independent tester (a model), with the script `drills-erasure-deletes-live-history.py`.

**How it showed.** A drill on the standby machines erased a truck. A later restore there lacked that truck's fix, which the live cluster had never erased. 3 of 3 runs.

**Cause.** By design, every journal on the disks counted, whichever timeline had written it.

**Fix.** The disks follow the store's rule: only ancestors and owners count. A takeover, and each erasure after it, has every node note the owner.
Status warns of other timelines' erasures until the takeover.

**Test.** `an_erasure_in_a_drill_is_not_repeated_by_a_later_restore_on_its_machines`, in `node/tests/simulation/compaction/restored.rs`, seen to fail without the fix.

**Cost.** A restore that took over on 0.6.0, has no store and has erased nothing since, has left no such note. A restore of a backup from before it warns of its erasures, and does not repeat them.
That became N136, whose fix writes the note at the upgrade.
