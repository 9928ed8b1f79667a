# F301: a restart forgets how far fixes have expired, and the latest stamp

State: fixed

**Found by** a review (by a model), as a lead, and shown in the simulation by a developer (a model). It was not shown on real nodes.

**How it showed.** An export's node was cut off until its leases had lapsed, retention deleted the fixes, and the other holders restarted. The export then ended as whole, with none of them.
And after a restart of all nodes with slower clocks, fixes were dated into a window that had been exported, if that ended between a close and a checkpoint.

**Cause.** Both bounds were in memory, and came back only from the entries after the last checkpoint. The export's renewed lease even kept the first from coming back.

**Fix.** A shard's checkpoint has both, after its list of files (`node/src/shard/archive.rs`). They are written from cluster version 2 on. Neither affects what an entry does, so the copies need not begin at the same slice.

**Test.** `an_export_whose_leases_have_lapsed_fails_although_the_holders_have_restarted` and `no_fix_is_dated_into_an_exported_window_after_a_restart_with_slower_clocks`, in `simulation/stale.rs`. Both fail without the fix.

**Cost.** About 15 bytes a checkpoint.

**A lead that did not show.** An export was once seen to hang for about 60 s while disks were replaced. Exports ran without a pause through 192 replacements in the simulation, and over 130 on real nodes, and none took over 10 s.
Then other programs raised the machine's load to over 200, and exports took up to 62 s, whole, also with no replacement under way. Their threads have the lowest priority, which may be what was seen.
