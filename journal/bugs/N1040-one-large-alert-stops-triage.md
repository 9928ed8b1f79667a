# N1040: one alert of over 4 MiB stops triage for good

State: fixed. Found by an independent tester (a model).

**Steps.** 120,000 trackers with IDs of 36 bytes drive round one circle. So do 40,000 with IDs of 110 bytes. Triage never takes another slice, through restarts, and status says `one append holds at most 4 MiB`.

**Cause.** The crowd's entry names all its members. One write held at most 4 MiB, and the driver goes back to its checkpoint after any refusal.
The same limit met every writer that the cluster repeats: an input that names all refused watched vehicles, an entry in the checkpoint's outbox, a tenant's parked groups, and the webhooks' state.
The checkpoint also counted towards the records' 224 MiB, which it could fill.

**Fix.** The 4 MiB now hold only for people's changes, whose authors can make them smaller. The log already took a long payload in chunks, and now takes a long command that way too. The caller waits 3 s for each 8 MiB.
The checkpoint's parts lie under a new prefix that takes none of the records' room. A new prefix was needed because the limit is applied with the log: another rule for the old keys would replay an old refusal as a success, and shift every later version.

**Options that lost,** by reasoning. Leaving out the members changes the feed's `alert.raised`. Cutting entries into parts mends one writer, and needs joining in each reader of two ledgers.

**Cost.** A slice's publication can wait behind one write of up to 8 MiB, where it was 4.

**What stays.** The checkpoint's head, of a few kilobytes, still counts. It cannot grow while webhooks and alarms fill the other 96 MiB.

**Tests.** `entries_of_any_size_are_committed_and_outlast_a_restart` in `dispatch/src/triage/simulated.rs`, and `triage_can_save_its_state_in_a_full_store` in `node`. The tester's script passes.
