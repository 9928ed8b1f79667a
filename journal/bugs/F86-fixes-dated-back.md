# F86: around an election, fixes were saved after their close and dated back

State: fixed

This is also K15.

**Found by** our own fault runs (K15), where we wrote it into the manual as a limit. An independent tester (a model), following leads, then showed
that it loses data for a reader: the script `leads/windows_miss_fixes_after_election.py`.

**How it showed.** A reader exports `[last until, now - 1 s)` again and again. With a leader killed just before a close and a second node paused for 2 s,
about one saved fix in seven was in no window. Its `received` time was up to 2.1 s before it had been sent.

**Cause.** Three things, of which only the first was deliberate.

1. A new leader held back an overdue seal for 60 ms, so that fixes which gateways had held through the election could still count. It could not tell
   those from fixes that had come after the close. Applying an entry clamps its stamp to just before the next unsealed close, so all were dated back.
2. An export's listing waited only for what was committed. A batch that had its stamp and was still on its way to a majority was missed, with no fault at all.
3. The agreed time is the second of three clocks. When the machine in the middle dies, or a leader changes, it can step back by up to a second.

**Fix** (`ingest/leader.rs`).

1. `stamp` seals every slice that has closed before it returns a time. The grace and the 3 s allowance are gone.
2. `settle_until` runs before a listing whose window ends in the unsealed past. It sends an empty batch through the same queue as the fixes. One task stamps
   and proposes those, so the empty batch follows everything with an earlier stamp.
3. Each copy remembers the latest stamp that it has applied, and a leader never stamps below it. The empty batch carries the export's instant to the next leader.

No entry has a new form, so this works beside nodes of 0.4.0, for the shards that new nodes lead.

**Tests.** In `node/tests/simulation/late.rs`: `a_fix_that_is_sent_after_its_close_is_not_saved_by_a_new_leader`, and
`exports_of_consecutive_windows_hold_every_fix`, which uses no margin and on half its seeds a clock that is 400 ms slow. Both fail without the fix.

**Cost.** A fix that a gateway holds through an election, across its close, is now `late`, where it was saved. That is within `Timely`, which covers only fixes sent
over 3 s ahead. An export of a recent window costs each shard one log entry.

**Not taken.** Gateways could send each batch's time of arrival, and the leader could save those that came before the close. That keeps the held fixes. But it still dates
fixes into the past, so an export would have to wait out the grace, and it trusts one gateway's clock.

**What remains** is the clock's own doubt: a leader knows its peers' clocks only to a call's time, and takes the early end, so that `late` is never said too soon.
