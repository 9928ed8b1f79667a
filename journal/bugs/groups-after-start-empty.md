# K44: after `start-empty`, the feed and the shards disagreed on the groups

State: fixed

Events are differences from the shards' state, and the roster is their sum. Nothing brought the two together again when either lost data, so the wrong answers outlasted the loss that the operator had accepted.

The story of `a_wholly_lost_shard_starts_empty_by_order` was run on 106 seeds, 89 of them with the crash put off in steps of 20 ms. The feed was folded some 30 slices after the order.

| what showed | runs | cause |
|---|---|---|
| Groups from before the loss stayed listed, so vehicles were listed twice. | 104 | A group's ID is kept with its smallest vehicle. If that vehicle's shard was lost, nothing ended the group, and its members started another. |
| `group.changed` or `group.ended` with no start. | 3 | An event partition began empty too. A group whose ID was on a surviving shard went on. |
| The same, with no partition lost. | 1 | The loss came between a slice's publishing and its settling. The slice was run again for its outcome, now without the lost fixes. |

`trust-disk` on a stale copy loses state in the same ways.

## Options

Only the last was built.

| option | fault |
|---|---|
| Skip an event that does not follow | It was the first patch. It hides the fault, and the group is never listed. |
| Restart the groups whenever such an order is given | `trust-disk` is also the usual order after a power loss, where nothing is lost and the events must equal the reference's. It also needs no coordinator, so it could race with a slice. |
| Compare the rosters with the shards' groups, and repair the differences | Shards keep a group's size, not its members, so a group that has lost one looks whole. It would need a new stage. |
| **Let each log notice its own gap, and then restart all groups** | Groups that the loss did not touch get new IDs too. |

## The fix

It is in `control/continuity.rs`.

- The control log remembers the latest slice that had an attempt. Each `Advance` and `Store` names it, and a shard or partition that lacks it changes nothing and says so. The check is in the log's own entry, so no loss can come between it and the advance, and no log stores anything new.
- A stale copy may lack no outcome, but only the last fixes of the slice in hand. So a slice that is run again, or that an earlier attempt may have left in a partition, is compared with the stored events by a digest. That comes after its alerts are out.
- Either finding logs `RestartGroups`. In the next slice, every log ends all the groups of its own roster as `silent`, and no other group event is published. A partition may hold that slice already, from before the loss, so the starts wait for the slice after, which ends any that are left. The shards keep their clusters, so a convoy is reported again after one slice, and not after the whole duration.

Both checks are exact, so a cluster that has lost nothing never restarts its groups: every simulation that compares the feed with the reference shows that. A fold that meets an event which does not follow now logs an error.

**Tests,** in `node/tests/simulation/lost_logs.rs`: a wholly lost team, a stale last copy, a loss at each step of a handover, and a slice that is run again on fewer fixes. Each folds the whole feed, and requires that all groups end with the traffic.

## Route and pace episodes

Only a shard can end an episode, and no log kept a list of them.

| option | fault |
|---|---|
| End all of them, as the groups are | A halted truck on a sound shard would lose its alert. Episodes from before an upgrade are on no list, and would never end. |
| **The shards take the feed's open episodes over** | A lost shard's episodes that 0.5.0 started still get no end. |

The control log folds the trip events whenever it files them (`control/episodes.rs`). An `Advance` that drops the groups carries the shard's share. The shard opens what it lacks and drops what the feed has ended, and later looks end the rest.
The tests above now require that every episode's events follow, and that all end. That check has not been seen to fail without the fix.

## A lost partition's groups

Their starts are gone, so no log can end them. Webhooks and boards kept them open for good.

| option | fault |
|---|---|
| Keep every group in the control log too | Partitions exist to keep those events from the coordinator. |
| Put ends in the feed | A new reader would get ends without starts, and without members. |
| **The control log lists the restarts, and triage ends what each leaves open** | A reader of the plain feed must heed `groups_restarted`. |

Triage knows the members of every alert. It records those that it ends so (`triage/lost_groups.rs`), and webhooks and tenants' feeds make `group.ended` from that. Boards are built anew.

**Tests.** `dispatch/src/lost_log_tests.rs`, and [W3's script](W3-lost-partition-leaves-ghost-groups.md), which was seen to fail without the fix.

## What remains

A lost standing group or crowd that was never an alert gets no `group.ended`, since no log that is left has its members. It ends by `groups_restarted` in a feed, and by
[`groups.restarted`](N234-stale-control-log-alerts-never-end.md) at a webhook.
