# After `start-empty`, the feed and the shards disagree on the groups

State: open. The wrong answers outlast the loss that the operator accepted.

Events are differences from the shards' state, and the roster is their sum. Nothing brings the two together again when either loses data.

The story of `a_wholly_lost_shard_starts_empty_by_order` was run on 106 seeds, 89 of them with the crash put off in steps of 20 ms, and with ties in a team broken by node ID. The feed was folded some 30 slices after the order.
The counts are measured. The causes are from reading, and fit the lost logs and the groups' slices of birth.

| what shows | runs | cause |
|---|---|---|
| Groups from before the loss stay listed, so vehicles are listed twice. | 104 | A group's ID is kept in a banner, with its smallest vehicle. If that vehicle's shard is lost, nothing ends the group, and its members start another (`chain/block.rs`). |
| `group.changed` with no start, for a reader who begins after the loss. `group.ended` with none is more common. | 3 | An event partition began empty too, with an empty roster. A group whose banner is on a surviving shard goes on. Seed 42 is this case. |
| The same for every reader, with no partition lost. | 1 | The loss came between a slice's publishing and its settling. The slice is run again for its outcome alone (`slice/coordinator.rs`), now without the lost fixes. The shards take on groups whose starts are never published. |

`Roster::apply` skips such a change, since a panic there stops the log for good. So `/v1/groups` lacks that group for its whole life, and `GroupFold` refuses the feed.
`trust-disk` on a stale copy may do the same; that was not tried.

**Proposed fix.** In the first slice after an accepted loss, compare the roster with the shards' groups. End those that only the roster has, and end and start anew those that differ or that only the shards have.
The story should then check that the feed folds and that no vehicle is listed twice.

**Test.** Only of the skip: `a_change_to_an_unknown_group_is_skipped_and_the_rest_apply`.
