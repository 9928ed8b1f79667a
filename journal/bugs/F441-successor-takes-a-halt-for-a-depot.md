# F441: a new coordinator takes the halt of trucks from a yard for a depot

State: fixed

**Found by** an independent tester (a model), on dispatch, with the script `F441-successor-takes-a-halt-for-a-depot.py`.

**How it showed.** On a first day, six watched trucks left each of 16 yards and halted 600 m on. One drove on, and five stood for 10 minutes. After one stop of the coordinator, 3 of the groups were never raised.

**Cause.** A successor put a group at its last event, which was at the halt. So the group never seemed to move. Its approach was then read round its birth, when it stood in the yard, and the halt was learned as a depot.

**Fix.** The same mistake had three forms:

| the last coordinator | now |
|---|---|
| saw it move | That is handed over ([F440](F440-known-yard-restarts-the-minute.md)). |
| did not | A small group that is no alert is first put at its birthplace, as a coordinator that saw its birth does (`Standing::new`). |
| saw it move, and it ended before there was another | It counts as having come from elsewhere (`Inquest::read_ends`). |

**Tests.** `a_successor_does_not_take_the_halt_of_trucks_from_a_depot_for_another_depot` and `a_halt_of_trucks_from_a_depot_that_ends_without_a_coordinator_is_raised`, in `dispatch/src/triage/tests.rs`.

**Limit.** On a first day, a group that splits off, moves and ends with no coordinator at all is still judged by its approach.
