# F36: after the upgrade from 0.3.0, route events depended on which node was down

State: fixed

This is also K11.

**Found by** us, when the model was rewritten (K11). An independent tester (a model), as an operator, showed it with the script `operator/upgrade-route-model.py`.

**How it showed.** The same folders and fixes gave 6 different events of 21, depending on which node was down.

**Cause.** Each copy converts the checkpoint that it has, and learns the later lessons by the new rules. Converting and then learning differs from learning by the old rules and then converting.

**Fix** (`relay.rs`). No conversion can depend on the log alone without the old release's learning, so the copies are made equal afterwards. From cluster version 2 on, each lesson of a cluster that 0.3.0 or 0.2.0
founded carries one share of the coordinator's tiles, and every copy puts it in place of its own. The last brings everything else. Tiles learn independently, so a replaced share stays equal, and any coordinator can send the
next. Only forgetting depends on the whole model, so it waits until the end. This also mends the clusters that went to 0.4.0 earlier. Status lists a problem until it is done.

**Test.** `unequal_copies_become_equal_while_they_learn_restart_and_take_turns_to_send`, in `routes/tests/routes/upgrade.rs`. The problem in status is checked only by the script.

**What failed.** Without the problem in status, the script failed one run in three. `status --wait` returned before the version had risen, and with a node then down it cannot rise.

**Not taken.** Replacing the followers' disks in the upgrade's steps, which is an operator's chore and mends no earlier upgrade. Logging the whole model at once, which is up to 768 MB in one entry.

**Cost.** The model passes through the control log once, over at most 48 slices, and `status --wait` waits for that. Up to 18 shares are kept in memory meanwhile. A full model learns no live trips in that time.

**What remains.** Until then the events can depend on the node, though each episode starts and ends once ([F35](F35-rerun-by-other-rules.md)). Such a cluster still needs `verify --no-routes`, since the reference has neither
the old rules nor the converted model.
