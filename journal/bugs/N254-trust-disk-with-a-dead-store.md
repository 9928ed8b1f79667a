# N254: `trust-disk` while the store is down undoes erasures and revocations until it is back

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** Of three nodes, the survivor had missed both. The vehicle was exported and the token worked, until the store answered.

**Cause.** A log that went on from a stale copy gave the store 2 s.

**Fix.** It now notes in its catalog that it awaits the store, as in [N251](N251-dead-store-lets-a-revoked-token-in.md), so the wait outlasts restarts and leaders.
No disk can vouch for a stale copy. Only what a missed order could cover waits: tokens, and fixes from before the wait. So the live map is back within minutes.
`take-over --without-lease` ends the wait, also in a cluster that was never restored.

**Tests.** `tests/known-bugs/cluster/fixed/N254-*.py`, which was an expected failure, and `a_last_copy_waits_for_a_dead_store_…` in `simulation/compaction/restored.rs`.

**Cost.** With most disks of a log lost and the store down, issued tokens get 503, senders' too, earlier fixes cannot be read, and no shard splits.
That is also so if the copy had missed nothing. A new call, 206.

**What is left.** Since [the orders are one set](../one-set-of-orders.md), a shard waits only if the control log has lost its disks too.
Ingest and triage do not wait, since that held up alarms ([N426](N426-outage-sos-waits-for-the-store.md)). So an erased position that is sent again during the wait is kept as a late one (`open_n254_*`),
and an SOS without GPS can be placed by an erased fix: `tests/known-bugs/open/N254-*.py`.

Two ways were weighed, and neither was built. A shard cannot know of the erasure, so it can only delete such a position afterwards. But erasures go by the time of receipt: a later bound would take the vehicle's new positions too,
and going by the fix's own time changes every reader of history, and which files are rewritten. Triage could ignore all fixes from before the wait, but then no jammed truck's SOS would have a place.
