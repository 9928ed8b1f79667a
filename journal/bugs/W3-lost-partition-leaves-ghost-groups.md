# W3, H1: a lost event partition changed the keys of the other events

State: fixed

**Found by** a reviewer (a model), by reading. An independent tester (a model) showed it on 0.6.0.

**How it showed.** After `admin start-empty` of an event partition, cursors skipped events and nodes listed different groups. Webhooks stalled, reused IDs, or sent a muted convoy.

**Cause.** An emptied partition called its lost slices empty. An index is a position in the merged shares, so the other events moved up. Cursors, held events and message IDs all use indexes.

**Fix.** Each log records the slices that it has lost, and sends that list with its share. So events and their numbering never travel apart.
A slice is numbered from 10,000,000 times the count of losses that cover it.

- A cursor within such a slice is refused, with the way on.
- A webhook reads the slice again, and leaves out the alerts that it has told of. It finds a held event by its incident.
- Kept rosters, rendered slices and boards are dropped at a loss.
- Reloaded triage puts its open alerts back in its roster, and forgets the other lost groups. That removes the lookups that H1 feared would panic.

| option (not built) | fault |
|---|---|
| Keep the old indexes | No log knows its events' ranks among the other shares. Finding them would add a round to every slice. |
| Keep the list in the control log | A page's parts are fetched at different times, so an old list could meet an emptied share. |

**Test.** `tests/known-bugs/cluster/fixed/W3-lost-event-partition.py`, which was seen to fail without the fix. It replaces six scripts, of which four pass with the fix. One demanded the old indexes.
One demanded a message within 12 slices, though a convoy whose positions are lost takes 18 to be found again; it no longer gets the muted convoy.
Every story in `simulation/lost_logs.rs` now compares what a reader saw with what is stored.

**Cost.** A partition's checkpoint has version 2. A reader or tenant that was within a renumbered slice gets some events twice, under different keys.
