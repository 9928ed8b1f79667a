# F79: `verify` calls a right cluster wrong

State: fixed

**Found by** independent testers (models), on detection, operations and history, with the scripts `detect/starting-point-forgets-inputs.py`, `operator/verify-idle-seed.py`,
`operator/restore-verify.py`, `history/verify_after_restore.py` and `history/verify_during_erase.py`.

**How it showed.** Each time as "the first difference is in slice …". In the first two cases below, every later run with the same starting points failed too.

| when | cause | fix | test |
|---|---|---|---|
| trips or destinations came while no vehicle reported | The reference jumped over empty slices and left their inputs in a queue, which a starting point does not hold. | The jump stops at each input's slice. | `an_input_that_came_while_no_vehicle_reported_is_in_the_point`, in `reference/src/starting_point.rs` |
| after a restore | Points were named by the charter's ID, which a restore keeps. | They are named by the ID that each restore makes anew. | `cli/tests/processes/backup.rs` |
| an erasure came during the run | Erasures were looked for only at the start. | At a difference it looks again, and starts over if there has been one. | `an_erasure_during_the_check_is_no_difference`, in `cli/tests/processes/verify.rs` |

The new ID is a header of `/v1/status`, from the node that answers. A field would have changed what nodes send to each other.

**The other way.** Tests now also plant a changed warning, and a changed and a doubled route event, beside the changed, doubled and missing group events. `verify` names each.

**Cost.** A real difference is reported 2 s later, since the status learns of an erasure by heartbeat. If it takes longer than that, the false difference can still show, until the next run.
After a restore, points from before the backup are not used either, though they would be right. A node of 0.4.0 sends no header, and its points keep the charter's ID.
