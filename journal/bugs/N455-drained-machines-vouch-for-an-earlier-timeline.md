# N455: machines that were drained from a restored cluster still vouch for its original

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A restore took over, moved to new machines, and erased a vehicle. A restore of the same backup on the drained machines, with no store, exported it with no warning.

**Cause.** `stop_vouching` removed only the running timeline's `since` entry, and a restore asks only for that of its backup's timeline.

**Fix.** A node that leaves removes the `since` entries of all timelines.

**Test.** `machines_that_were_drained_from_a_restore_do_not_vouch_for_its_original` in `crates/node/tests/simulation/compaction/journals.rs`, seen to fail.

**Cost.** Machines that were drained in a drill do not vouch for the original either, so a restore on them needs the store, or warns.
