# F180: a new file of `--refusals` can vanish at a loss of power

State: fixed

**Found by** the developers (models), from reading.

**How it showed.** Only in the system calls: the bridge synced the file before it acknowledged a message, but never the folder that names the file. We did not cut the power.

**Cause and fix.** `bridge/src/record.rs` now syncs the folder when it opens the file, after following links. A pipe has none, and a folder that may not be read or cannot be synced is passed over.

**Test.** `the_bridge_syncs_the_folder_of_its_refusals_before_it_calls_anybody`, in `cli/tests/syncs.rs`, notes the real program's syncs. It fails with 0.4.0.

**Cost.** One sync at the start.
