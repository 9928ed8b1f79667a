# Telling every reader that the cluster has gone back

## The problem

After a restore, or `trust-disk` on a stale control log, a reader holds alerts that the cluster has forgotten, and lacks some that the lost slices had ended.
Each outlet had its own notice, added by its own bug: `groups_restarted` on pages, `groups.restarted` and `alerts.voided` at webhooks, a list of outlasting silences for tenants. Kafka had none.
Testers found [N200](bugs/N200-slices-published-twice.md), [N234](bugs/N234-stale-control-log-alerts-never-end.md), [N460](bugs/N460-kafka-topic-never-ends-lost-groups.md) and
[N461](bugs/N461-kafka-topic-is-not-told-of-a-restore.md), and a review found one more: a restore ends an open convoy in a slice that an outside reader has long passed, so that reader gets nothing at all.

They have one cause. A notice was put where the cluster had gone back *to*. That suits a webhook, whose cursor goes back with the control log. Every other cursor is ahead of it.

[W4](bugs/W4-untouched-groups-get-new-ids.md) belongs here too. A last copy cannot know whether it has missed a slice, and the only way to tell readers was to end all groups. So it always did.

## What was built

Slices are time, so no reader has passed the first slice that is still open. There the feed says `alerts.reset`, and starts again all that is open (`node/src/control/resets.rs`, `api/src/feed/reset.rs`).

- Each epoch and each restart of the groups leaves a pending reset. The coordinator places it once the next slice is the one that the clock says will close next.
- No log stores its events. A node makes them when the slice is read: groups from the roster, episodes from the control log's list, and alerts from notes that triage enters in that slice.
- Webhooks keep `alerts.voided`, which now follows a stale copy too. At the reset they are sent the older starts again. That replaced `tenants/outlasting.rs`.
- A last copy restarts the groups only if some log finds a gap.

## Options

None but the chosen ones was built.

| question | chosen | rejected, and why |
|---|---|---|
| Who gets it? | Every reader | The design gave it only to readers of triage, and restarted the groups for the others. Then W4 stays, and a restore changes every ID. A Kafka consumer that follows `route.started` would also have closed episodes that nothing opened again. |
| Stored, or made at the read? | Made at the read | As a variant of `Event`, every fold of the feed would have to skip it: rosters, episodes, triage, boards, webhooks and the reference. A restated SOS cannot sound on a board that never sees it. |
| At the slice's start, or its end? | The end, from index 5,000,000 | At the start, the slice's own indexes would move, and webhooks use them as cursors. A restart's ends would also follow the reset without their starts. The fixed offset gives readers with and without triage the same indexes. |
| Where do open alerts come from? | Triage's state, noted in the ledger | `outlasting.rs` folded the last 18 slices of assessments. Triage passes over a long stop without renewing them, and retention can cut that window. |
| When is a slice surely unread? | When it is the next to close | "It has not closed", as `EndDoubt` asked, is true of the backup's own slice on a machine that boots with its clock far behind. |
| Filters | The reset passes all but `part`, unless `type` names no end | A pager that reads only `group.started` holds nothing, and would page again for every open group. |
| Kafka | One copy in each partition | A consumer may read only some partitions. The rule "close what started at a lower `slice` and `index`" holds in any interleaving of them. |

**An epoch in every cursor,** as Kafka's own consumers have, lost earlier: clients build cursors from `slice` and `index`.

## What dropping the restart needed

The unconditional restart had hidden one case. An event partition's last copy can be fresher than the control log's and the shards'. It then keeps the lost slices' events, and ignores the new ones.
Now a partition that is ahead during the doubt counts as a gap. If any gap was found, the groups restart once more at the end of the doubt, as before.

Two survivors of three never restarted the groups: they are a majority. The test of W4 covers one survivor and two.

**The cost** falls on a program that reads the plain feed by the manual of 0.6.1. After a real loss on three nodes it no longer gets `groups_restarted`, and must heed `alerts.reset`.
The two histories leave the same disk, so one notice has to serve both.

After a real loss, groups that it did not touch still get new IDs. A shard keeps a group's size and not its members, so nothing can tell which those are. That is now a stated limit.

## The test

`dispatch/src/reset_tests.rs` restores a simulated cluster, or trusts a stale copy, once or twice at random moments. Eight readers with random page sizes and pauses, and two webhooks, live through it.
After each slice from the reset on, what each holds must equal the fold of the feed's own events from its beginning, without any reset.

Every run also plants twelve faults: for each of the six outlets, it leaves out the notice, or the restated starts. It fails unless each shows in some story.
A story takes about 5 s of one core. It has found one fault: a tenant's webhook was not sent an open SOS again, which had been left to code that did not exist yet.

The Kafka bridge is a reader of triage with a cursor, so only its partitions need a test of their own: `tests/known-bugs/bridge/fixed/N461-*.py`.

## Reading past a lost file

[N487](bugs/N487-bridge-skips-intact-alarms.md) is the same neglect of one outlet. Detection and triage keep separate files, but the refusal at a lost one named a cursor after all its slices.

| option | fault |
|---|---|
| Serve what is left without a refusal | A reader that needs every event would lose some in silence, and could not wait for the file to be put back. |
| A query parameter that accepts losses | Whoever follows the runbook, and gives the named cursor, still skips the alarms. |
| **The refusal names a cursor that leads into what is left** | The cursor has an index, so a program that parsed it as a number must change. |

What is left is numbered from 900,000,000. So each later cursor within it shows that the loss was accepted, and no index names two events. The lost events of groups are bridged as the board does it.
With the script's lost file, the topic had lacked 9 of 20 alarms, and now lacks none. At first a page that came from the cache ended in the middle of the loss, and the reader was refused a second time.
A webhook is given the same cursor, and gets the same remains.
