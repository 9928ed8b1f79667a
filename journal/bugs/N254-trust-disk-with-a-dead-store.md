# N254: `trust-disk` while the store is down undoes erasures and revocations until it is back

State: fixed

**Found by** an independent tester (a model).

**How it showed.** Of three nodes, the survivor had missed both. The vehicle was exported and the token worked, until the store answered.

**Cause.** A log that went on from a stale copy gave the store 2 s.

**Fix.** It now notes in its catalog that it awaits the store, as in [N251](N251-dead-store-lets-a-revoked-token-in.md), so the wait outlasts restarts and leaders.
No disk can vouch for a stale copy. Only what a missed order could cover waits: tokens, and fixes from before the wait. So the live map is back within minutes.
`take-over --without-journal` ends the wait, also in a cluster that was never restored.

**Tests.** `tests/known-bugs/cluster/fixed/N254-*.py`, which was an expected failure, and `a_last_copy_waits_for_a_dead_store_…` in `simulation/compaction/restored.rs`.

**Cost.** With most disks of a log lost and the store down, issued tokens get 503, senders' too, earlier fixes cannot be read, and no shard splits.
That is also so if the copy had missed nothing. A new call, 206.

Since [the orders are one set](../one-set-of-orders.md), a shard waits only if the control log has lost its disks too.

## An erased position that is sent again during the wait

Ingest does not wait, since that held up alarms ([N426](N426-outage-sos-waits-for-the-store.md)). So such a position was kept as a late one, and stayed, since erasures went by the time of receipt.

| option | against it |
|---|---|
| Defer late positions during the wait, or only those from before the outage | A tracker that sends in order never gets to its SOS. |
| Refuse them as `late` | Every vehicle loses its backlog from the outage. |
| Erase again, up to the end of the wait | It takes the vehicle's new positions too. |
| A second, nameless erasure that only widens the set of files | Splits, the journal and status would each have to leave it out. |
| **Leave out late fixes by their own time too** | chosen |

A shard that knows an erasure refuses such fixes, so the rule takes nothing more from an ordinary erasure. It is one function, `Filter::keeps`, for the rewriter, exports, tracks and `nearby`.
For an erasure that was found in a journal, the leader also searches the late files up to the time at which it first saw it. A new leader takes its own, later time, so nothing new is stored.

**Cost.** An erasure that a restore or a stale copy repeats ends only once the late fixes that have come by then are in files. The sender of such a position is told `kept`, and an alarm on it is raised.

**Test.** `an_erased_fix_that_is_sent_again_while_a_last_copy_waits_…`, in `simulation/compaction/restored.rs`.
