# F125: a restarted leader forgets an export's lease

State: fixed

**Found by** an independent tester (a model), who was checking the fix of F93, with the script `storage-fixes/restart_forgets_export_lease.py`.

**How it showed.** A shard's leader was restarted under a paused export, with retention on. The export hung for a minute and broke off. In simulation, an export that had not yet listed the shard came out short, with no error.

**Cause.** Leases are in memory, and were renewed every 20 s. The restarted node took its lead back before the next renewal, knew of no lease, and logged all the expiry that had been held back.

**Fix.** For its first 8 s in a term, a shard's leader logs no further expiry (`node/src/history/lease.rs`). Leases are renewed every 2 s, so that is time for two renewals even if each waits for a dead holder.
The wait counts from the start of the lead, not of the process, since a new copy or one that was paused or cut off has not heard the leases either.
Meanwhile the leader repeats the bound that is already logged. The lowest possible bound would have read as "nothing expires", and let merges make files too long for the period.

Putting leases in the log would be exact, but costs a new entry, a new checkpoint format and a write for each renewal.

**Test.** `an_export_holds_retention_back_through_restarts_of_a_shards_leader`, in `node/tests/simulation/compaction/waits.rs`.

**Cost.** Retention pauses for 8 s after a change of leader, unless the disk is nearly full. An export calls each holder of its shards every 2 s.

**Limit.** If the exporting node cannot reach the new leader during those 8 s, and that leader has no lease from before, the lease is still missed.
